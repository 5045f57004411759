package tenancy

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/sitesync"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	publishInterval = 5 * time.Second
	// scanPauseFactor keeps the sums below 2% of a core.
	scanPauseFactor = 50
	// A recount is due once the uncertainty exceeds one part in maxErrorRatio of the site's usage.
	maxErrorRatio = 200
)

// Meter sums and recounts the usage during one term of leadership.
type Meter struct {
	State *replicated.State
	Peer  *rpc.DirectoryClient
	// GetExpiryUnixMilli returns a time that has certainly passed.
	GetExpiryUnixMilli func() int64
	// ScanGarbage visits the objects whose names are gone, and which the name table has yet to delete.
	ScanGarbage func(context.Context, func(objectid.ID)) error
	// ListObjects is that of outcomes.Recorder.
	ListObjects func(context.Context, *state.Volume, cluster.Sequence) (ids []objectid.ID, next cluster.Sequence, _ error)
	Logger      *slog.Logger
}

// Run returns when ctx ends. It needs cluster version 4.
func (m Meter) Run(ctx context.Context) {
	var recounting sync.WaitGroup
	defer recounting.Wait()
	recounting.Go(func() { m.runRecounts(ctx) })
	for pause := time.Duration(0); ctx.Err() == nil; wakeup.Sleep(ctx, max(pause, publishInterval)) {
		peerCtx, cancel := context.WithTimeout(ctx, sitesync.LinkTimeout)
		remote, peerErr := rpc.CallDirectory(peerCtx, m.Peer, protocol.GetUsage, protocol.Empty{})
		if cancel(); peerErr == nil {
			peerErr = m.initializeCounters(ctx, remote)
		}
		start := time.Now()
		command, err := m.sumCounters(ctx, remote[m.Peer.Site])
		if pause = min(scanPauseFactor*time.Since(start), time.Minute); command != nil && err == nil {
			_, err = m.State.Propose(ctx, *command)
		}
		if err = errors.Join(err, peerErr); err != nil {
			m.Logger.Debug("cannot update the usage", "error", err)
		}
	}
}

func (m Meter) readStatus() (status state.UsageStatus, published metadata.ClusterUsage, err error) {
	if _, err = m.State.GetUsableMeta(); err != nil {
		return status, published, err
	}
	err = m.State.View(func(view state.View) (err error) {
		if status, err = view.GetUsageStatus(); err == nil {
			published, err = view.GetClusterUsage()
		}
		return err
	})
	return status, published, err
}

// initializeCounters lets a rebuilt directory continue from the permanent objects that the other site remembers.
func (m Meter) initializeCounters(ctx context.Context, remote metadata.ClusterUsage) error {
	status, _, err := m.readStatus()
	if err == nil && status.Incarnation != m.State.GetMeta().Incarnation {
		isExpiring := func(counter metadata.UsageCounter) bool { return counter.Key.ExpiryBucket != 0 }
		_, err = m.State.Propose(ctx, state.InitializeUsage{Seed: slices.DeleteFunc(remote[m.Peer.Site.GetPeer()].Counters, isExpiring)})
	}
	return err
}

// sumCounters returns nil if the published usage is current.
func (m Meter) sumCounters(ctx context.Context, peer metadata.SiteUsage) (*state.PublishUsage, error) {
	status, published, err := m.readStatus()
	if err != nil || status.Incarnation == 0 {
		return nil, err
	}
	command := &state.PublishUsage{Usage: published, ExpiredBucket: uint32(max(m.GetExpiryUnixMilli(), 0) / 1000 / metadata.UsageBucketSeconds)}
	site, sums, total := m.Peer.Site.GetPeer(), metadata.UsageCounters{}, metadata.Usage{}
	addCounter := func(key metadata.UsageKey, usage metadata.Usage) {
		if key.ExpiryBucket == 0 || key.ExpiryBucket > command.ExpiredBucket {
			key.ExpiryBucket = min(key.ExpiryBucket, 1)
			sums[key], total = sums[key].Add(usage), total.Add(usage)
		}
	}
	err = errors.Join(m.State.View(func(view state.View) error { return view.ScanUsageCounters(status.Generation, addCounter) }), m.ScanGarbage(ctx, func(id objectid.ID) {
		if id.Needle.Volume.GetIncarnation().GetSite() == site {
			sums.AddObject(id.Tenant, 0, id.Size, -1)
		}
	}))
	isCertain := status.Uncertainty.ObjectCount*maxErrorRatio <= total.ObjectCount && status.Uncertainty.ByteCount*maxErrorRatio <= total.ByteCount
	command.Usage[site] = metadata.SiteUsage{Counters: sums.ListCounters(), IsKnown: true, IsAccurate: isCertain && !status.IsIncomplete && !status.IsRecounting}
	if peer.IsKnown {
		command.Usage[m.Peer.Site] = peer
	}
	if reflect.DeepEqual(command.Usage, published) {
		command = nil
	}
	return command, err
}
