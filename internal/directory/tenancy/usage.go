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
	// maxPeerUsageAge is the age beyond which the other site's sums are an estimate.
	maxPeerUsageAge = 30 * time.Second
)

// Meter sums and recounts the usage during one term of leadership.
type Meter struct {
	State *replicated.State
	Peer  *rpc.DirectoryClient
	// GetExpiryUnixMilli returns a time that has certainly passed.
	GetExpiryUnixMilli func() int64
	// ReadGarbage returns a page of the garbage queue of one of the name table's ranges. Its objects have lost their names.
	ListRanges  func() []protocol.RangeBounds
	ReadGarbage func(firstKey, prefix, start []byte) (rows []protocol.TableRow, hasMore bool, _ error)
	// ListUnsettledUsage and ListObjects are those of outcomes.Recorder.
	ListUnsettledUsage func() []protocol.UnsettledUsage
	ListObjects        func(context.Context, *state.Volume, cluster.Sequence) (ids []objectid.ID, next cluster.Sequence, _ error)
	// AwaitCountedDeletes returns once the counters include all earlier deletes.
	AwaitCountedDeletes func(context.Context) error
	Logger              *slog.Logger
}

// Run returns when ctx ends.
func (m Meter) Run(ctx context.Context) {
	var recounting sync.WaitGroup
	defer recounting.Wait()
	recounting.Go(func() { m.runRecounts(ctx) })
	peerReadAt, garbage := time.Now(), rangeTallies{}
	for pause := time.Duration(0); ctx.Err() == nil; wakeup.Sleep(ctx, max(pause, publishInterval)) {
		peerCtx, cancel := context.WithTimeout(ctx, sitesync.LinkTimeout)
		remote, peerErr := rpc.CallDirectory(peerCtx, m.Peer, protocol.GetUsage, protocol.Empty{})
		if cancel(); peerErr == nil {
			peerErr = m.initializeCounters(ctx, remote)
		}
		garbageSums, garbageErr := garbage.updateSums(ctx, m) // its time grows with the rate of overwrites, so it does not extend the pause
		start := time.Now()
		if remote[m.Peer.Site].IsKnown {
			peerReadAt = start
		}
		command, err := m.sumCounters(garbageSums, remote[m.Peer.Site], start.Sub(peerReadAt) > maxPeerUsageAge)
		if pause = min(scanPauseFactor*time.Since(start), time.Minute); command != nil && err == nil {
			_, err = m.State.Propose(ctx, *command)
		}
		if err = errors.Join(err, peerErr, garbageErr); err != nil {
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
func (m Meter) sumCounters(garbage metadata.UsageCounters, peer metadata.SiteUsage, isPeerStale bool) (*state.PublishUsage, error) {
	status, published, err := m.readStatus()
	if err != nil || status.Incarnation == 0 {
		return nil, err
	}
	command := &state.PublishUsage{Usage: published, ExpiredBucket: uint32(max(m.GetExpiryUnixMilli(), 0) / 1000 / metadata.UsageBucketSeconds)}
	site, sums := m.Peer.Site.GetPeer(), metadata.UsageCounters{}
	addCounter := func(key metadata.UsageKey, usage metadata.Usage) {
		if key.ExpiryBucket == 0 || key.ExpiryBucket > command.ExpiredBucket {
			key.ExpiryBucket = min(key.ExpiryBucket, 1)
			sums[key] = sums[key].Add(usage)
		}
	}
	err = m.State.View(func(view state.View) error {
		return errors.Join(view.ScanUsageCounters(status.Generation, addCounter), m.scanUnsettledUsage(view, addCounter))
	})
	var total metadata.Usage
	for _, usage := range sums {
		total = total.Add(usage)
	}
	for key, usage := range garbage {
		sums[key] = sums[key].Add(usage)
	}
	uncertainTenants, uncertaintyErr := m.listUncertainTenants(sums)
	err = errors.Join(err, uncertaintyErr)
	command.Usage[site] = metadata.SiteUsage{
		Counters: sums.ListCounters(), IsKnown: true, UncertainTenants: uncertainTenants,
		IsAccurate: isNegligible(status.Uncertainty, total) && !status.IsIncomplete && !status.IsRecounting,
	}
	if peer.IsKnown {
		command.Usage[m.Peer.Site] = peer
	} else if isPeerStale {
		command.Usage[m.Peer.Site].IsAccurate = false
	}
	if reflect.DeepEqual(command.Usage, published) {
		command = nil
	}
	return command, err
}

// scanUnsettledUsage skips the sums of objects that the directory counts from their headers, as after a writer's pause or a rebuild.
func (m Meter) scanUnsettledUsage(view state.View, visit func(metadata.UsageKey, metadata.Usage)) error {
	meta, err := view.GetMeta()
	if err != nil {
		return err
	}
	for _, sum := range m.ListUnsettledUsage() {
		volume, err := view.GetVolume(sum.Start.Volume)
		if err != nil {
			return err
		}
		if volume != nil && getRecountLimit(volume, meta) <= sum.Start.Sequence {
			for _, counter := range sum.Counters {
				visit(counter.Key, counter.Usage)
			}
		}
	}
	return nil
}

func isNegligible(uncertainty, usage metadata.Usage) bool {
	return uncertainty.ObjectCount*maxErrorRatio <= usage.ObjectCount && uncertainty.ByteCount*maxErrorRatio <= usage.ByteCount
}

func (m Meter) listUncertainTenants(sums metadata.UsageCounters) (tenants []cluster.TenantID, _ error) {
	err := m.State.View(func(view state.View) error {
		return view.ScanUsageCounters(state.UncertaintyGeneration, func(key metadata.UsageKey, uncertainty metadata.Usage) {
			if !isNegligible(uncertainty, sums[key].Add(sums[metadata.UsageKey{Tenant: key.Tenant, ExpiryBucket: 1}])) {
				tenants = append(tenants, key.Tenant)
			}
		})
	})
	return tenants, err
}
