package writer

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// LinkMonitor is the part of remotesite.Monitor that the writer uses.
type LinkMonitor interface {
	WatchLink() <-chan struct{}
	CheckLink() error
	GetOutage() error
}

// Transport is the part of sitelink.Sender that the writer uses.
type Transport interface {
	EstimateQueueDelay(class sitelink.Class) time.Duration
	PrepareRelay(index int) string
	GetProgressTime(class sitelink.Class) time.Time
}

// Deleter is the part of deletion.Batcher that the writer uses.
type Deleter interface {
	DiscardNeedles(needles ...cluster.NeedleKey)
}

// Directory has the calls of the same names.
type Directory interface {
	AllocateVolume(ctx context.Context, request protocol.AllocateVolumeRequest) (protocol.AllocateVolumeResponse, error)
	SealVolume(ctx context.Context, request protocol.SealVolumeRequest) error
	CommitManifest(ctx context.Context, count metadata.DurableCount) error
	ReportDurableCounts(ctx context.Context, counts []metadata.DurableCount) error
	DiscardAttempts(ctx context.Context, attempts []protocol.LosingAttempt) ([]protocol.AttemptOutcome, error)
}

// RPCDirectory is the Directory of a real process.
type RPCDirectory struct{ Client *rpc.DirectoryClient }

// AllocateVolume implements Directory.
func (d RPCDirectory) AllocateVolume(ctx context.Context, request protocol.AllocateVolumeRequest) (protocol.AllocateVolumeResponse, error) {
	return rpc.CallDirectory(ctx, d.Client, protocol.AllocateVolume, request)
}

// SealVolume implements Directory.
func (d RPCDirectory) SealVolume(ctx context.Context, request protocol.SealVolumeRequest) error {
	_, err := rpc.CallDirectory(ctx, d.Client, protocol.SealVolume, request)
	return err
}

// CommitManifest implements Directory.
func (d RPCDirectory) CommitManifest(ctx context.Context, count metadata.DurableCount) error {
	_, err := rpc.CallDirectory(ctx, d.Client, protocol.CommitManifest, count)
	return err
}

// ReportDurableCounts implements Directory.
func (d RPCDirectory) ReportDurableCounts(ctx context.Context, counts []metadata.DurableCount) error {
	_, err := rpc.CallDirectory(ctx, d.Client, protocol.ReportDurableCounts, counts)
	return err
}

// DiscardAttempts implements Directory.
func (d RPCDirectory) DiscardAttempts(ctx context.Context, attempts []protocol.LosingAttempt) ([]protocol.AttemptOutcome, error) {
	return rpc.CallDirectory(ctx, d.Client, protocol.DiscardAttempts, attempts)
}
