package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/collector"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// collectionsPerDeadline passes fit into Config.EraseDeadline. The planner leaves a tenth of it unused.
	collectionsPerDeadline = 30
	minCollectionInterval  = time.Second
	collectionPollInterval = 100 * time.Millisecond
	collectionPollTimeout  = 5 * time.Second
	// collectorCallTimeout outlasts the append of a part, for which protocol.ListPartsInUse waits.
	collectorCallTimeout = time.Minute
	// collectorBatchSize bounds the volumes of one read of the state, and the tombstones of one command.
	collectorBatchSize = 1024
)

func (l *leader) runCollector() {
	l.collector.Run(l.term, max(l.options.Config.EraseDeadline.Get()/collectionsPerDeadline, minCollectionInterval))
}

func (l *leader) pollCollection(_ context.Context, previous protocol.CollectionPass) (protocol.CollectionPass, error) {
	return l.collector.PollPass(previous), nil
}

// collectParts has both sites run a pass of their collectors, and waits for them.
func (l *leader) collectParts(ctx context.Context, isForced bool) error {
	pollPeer := func(ctx context.Context, previous protocol.CollectionPass) (protocol.CollectionPass, error) {
		ctx, cancel := context.WithTimeout(ctx, collectionPollTimeout)
		defer cancel()
		return rpc.CallDirectory(ctx, l.options.PeerDirectory, protocol.CollectParts, previous)
	}
	var passes errgroup.Group
	for _, poll := range []func(context.Context, protocol.CollectionPass) (protocol.CollectionPass, error){l.pollCollection, pollPeer} {
		passes.Go(func() error {
			pass, err := poll(ctx, protocol.CollectionPass{IsForced: isForced})
			for err == nil && ctx.Err() == nil && !pass.IsFinished {
				wakeup.Sleep(ctx, collectionPollInterval)
				pass, err = poll(ctx, protocol.CollectionPass{Number: pass.Number, IsForced: isForced})
			}
			if pass.Problem != "" {
				return errors.New(pass.Problem)
			}
			return errors.Join(err, ctx.Err())
		})
	}
	return passes.Wait()
}

// collectedSite implements collector.Site.
type collectedSite struct{ leader *leader }

func (s collectedSite) ListVolumes(ctx context.Context, start cluster.VolumeID) (map[cluster.ProcessID][]cluster.VolumeID, cluster.VolumeID, error) {
	return s.leader.groupVolumesByWriter(ctx, volumeGrouping{state.View.ListVolumeIDs, func(volume cluster.Volume) cluster.ProcessID { return volume.WriterProcess }}, start)
}

// volumeGrouping selects volumes, and the writer under which each is listed.
type volumeGrouping struct {
	listIDs   func(view state.View, start cluster.VolumeID, limit int) ([]cluster.VolumeID, error)
	getWriter func(cluster.Volume) cluster.ProcessID
}

// groupVolumesByWriter is collector.Site.ListVolumes for any grouping.
func (l *leader) groupVolumesByWriter(ctx context.Context, grouping volumeGrouping, start cluster.VolumeID) (map[cluster.ProcessID][]cluster.VolumeID, cluster.VolumeID, error) {
	meta, err := l.state.AwaitImportedBarrier(ctx)
	if err == nil && start != 0 && start.GetIncarnation() != meta.Incarnation {
		err = errors.New("the directory's incarnation has changed")
	}
	if err != nil {
		return nil, 0, err
	}
	volumesByWriter, err := scanWriters(ctx, l.state.View, grouping, meta.Incarnation.GetSite(), start)
	return volumesByWriter, cluster.NewVolumeID(meta.Incarnation, meta.VolumeCounter), err
}

// scanWriters groups the volumes that site has allocated. A nonzero start limits the scan to the rest of its incarnation,
// because all volumes of the other site may follow it.
func scanWriters(ctx context.Context, readState func(func(state.View) error) error, grouping volumeGrouping, site cluster.Site, start cluster.VolumeID) (_ map[cluster.ProcessID][]cluster.VolumeID, err error) {
	volumesByWriter, first := map[cluster.ProcessID][]cluster.VolumeID{}, start
	for hasMore := true; hasMore && err == nil; {
		err = readState(func(view state.View) error {
			ids, err := grouping.listIDs(view, start, collectorBatchSize)
			ids = slices.DeleteFunc(ids, func(id cluster.VolumeID) bool { return first != 0 && id.GetIncarnation() != first.GetIncarnation() })
			hasMore = len(ids) == collectorBatchSize
			for _, id := range ids {
				if start = id + 1; id.GetIncarnation().GetSite() != site {
					continue
				}
				volume, err := view.GetVolume(id)
				if err != nil {
					return err
				}
				writer := grouping.getWriter(volume.Volume)
				volumesByWriter[writer] = append(volumesByWriter[writer], id)
			}
			return errors.Join(err, ctx.Err())
		})
	}
	return volumesByWriter, err
}

func (s collectedSite) GetVolume(_ context.Context, id cluster.VolumeID) (found collector.Volume, err error) {
	var volume *state.Volume
	err = s.leader.state.View(func(view state.View) error {
		if volume, err = view.GetVolume(id); err != nil {
			return err
		}
		if found.Tombstones, err = view.GetTombstones(id, 0); err != nil || volume == nil {
			return err
		}
		if found.Purgeable, err = s.leader.ListPurgeableNeedles(view, volume); err == nil {
			found.Purgeable.Or(state.ListEraseMarks(found.Tombstones))
		}
		return err
	})
	if err != nil || volume == nil {
		return found, errors.Join(fmt.Errorf("cannot read the record of volume %s", id), err)
	}
	found.Volume, found.Length = volume.Volume, max(volume.FinalLength, volume.MinLength)
	found.IsLengthConfirmed, found.IsExact = volume.Sealed && !volume.MayBeLonger(), volume.IsExact
	// The record of an earlier incarnation's volume may come from a backup or an old disk, and lack later commits.
	if volume.Volume.CommitsManifests && id.GetIncarnation() == s.leader.state.GetMeta().Incarnation {
		found.ManifestEnd = &volume.MinLength
	}
	found.Lost = planner.ListAcceptedLostNeedles(volume)
	s.leader.state.ReadTopology(func(topology *replicated.Topology) {
		for _, shard := range volume.Shards {
			if owner, exists := topology.FindOwner(shard.Disk); exists && owner.Health != cluster.Down {
				found.Holders = append(found.Holders, owner.Node.Endpoint)
			} else {
				found.HasAbsentHolder = true
			}
		}
	})
	return found, nil
}

func (s collectedSite) ListPeerHolders(ctx context.Context, volume cluster.Volume) (holders []cluster.Endpoint, _ error) {
	ctx, cancel := context.WithTimeout(ctx, collectionPollTimeout)
	defer cancel()
	description, err := rpc.CallDirectory(ctx, s.leader.options.PeerDirectory, protocol.DescribeVolume, protocol.DescribeVolumeRequest{Volume: volume})
	for _, source := range description.Sources {
		if source.Report.Info.Form != cluster.ParityFragment {
			holders = append(holders, source.Endpoint)
		}
	}
	return holders, err
}

func (s collectedSite) ScanParts(ctx context.Context, store cluster.Endpoint, request protocol.ScanPartsRequest) (protocol.ScanPartsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, collectorCallTimeout)
	defer cancel()
	return rpc.Call(ctx, s.leader.options.Client, store, protocol.ScanParts, request)
}

func (s collectedSite) ListPartsInUse(ctx context.Context, volume cluster.Volume) (parts []cluster.NeedleKey, isGone bool, _ error) {
	var writer state.Node
	s.leader.state.ReadTopology(func(topology *replicated.Topology) { writer = topology.Nodes[volume.WriterNode] })
	if volume.WriterProcess == 0 || writer.Node.Process != volume.WriterProcess || s.leader.HasWriterExited(volume) {
		return nil, true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, collectorCallTimeout)
	defer cancel()
	response, err := rpc.Call(ctx, s.leader.options.Client, writer.Node.Endpoint, protocol.ListPartsInUse, protocol.Empty{})
	return response.Parts, response.Process != volume.WriterProcess, err
}

func (s collectedSite) DeleteNeedles(ctx context.Context, needles []cluster.NeedleKey, areDiscards bool) error {
	for batch := range slices.Chunk(needles, collectorBatchSize) {
		request := protocol.DeleteNeedlesRequest{Needles: batch}
		if areDiscards {
			request.Discards = batch
		}
		if _, err := s.leader.deleteNeedles(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func (l *leader) discardNeedles(ctx context.Context, needles []cluster.NeedleKey) error {
	return collectedSite{l}.DeleteNeedles(ctx, needles, true)
}
