package writer

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/sitelink"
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
	GetRelayName(index int) string
	GetProgressTime(class sitelink.Class) time.Time
}

// Deleter is the part of deletion.Batcher that the writer uses.
type Deleter interface {
	DeleteNeedles(ctx context.Context, needles ...cluster.NeedleKey) error
	DiscardNeedles(needles ...cluster.NeedleKey)
	DiscardNeedlesDurably(ctx context.Context, needles ...cluster.NeedleKey)
}

// Directory has the calls of the same names.
type Directory interface {
	AllocateVolume(ctx context.Context, request rpc.AllocateVolumeRequest) (rpc.AllocateVolumeResponse, error)
	SealVolume(ctx context.Context, request rpc.SealVolumeRequest) error
}

// RPCDirectory is the Directory of a real process.
type RPCDirectory struct{ Client *rpc.DirectoryClient }

// AllocateVolume implements Directory.
func (d RPCDirectory) AllocateVolume(ctx context.Context, request rpc.AllocateVolumeRequest) (rpc.AllocateVolumeResponse, error) {
	return rpc.AllocateVolume.CallDirectory(ctx, d.Client, request)
}

// SealVolume implements Directory.
func (d RPCDirectory) SealVolume(ctx context.Context, request rpc.SealVolumeRequest) error {
	_, err := rpc.SealVolume.CallDirectory(ctx, d.Client, request)
	return err
}
