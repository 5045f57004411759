package directory

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// concurrencyMarginSeconds exceeds the duration of an append, and the usual difference between two leaders' clocks.
const concurrencyMarginSeconds = 600

const orphanListTimeout = 2 * time.Second

// writerIndex lists this site's volumes by writer. Only its first use in a term reads every record. It includes the
// dropped volumes, of which the other site may still have shards.
type writerIndex struct {
	mutex   sync.Mutex
	volumes map[cluster.ProcessID][]cluster.VolumeID
	next    cluster.VolumeID
	// adoptedCount is Meta.AdoptedCount before the first scan. An adopted volume may precede next.
	adoptedCount uint64
}

// getWriterProcess returns zero, which stands for any writer, if the volume is nil, or adopted from cluster version 3.
func getWriterProcess(volume *state.Volume) cluster.ProcessID {
	if volume == nil {
		return 0
	}
	return volume.Volume.GetWriter()
}

// listVolumesOfWriter returns the volumes that writer may have written.
func (l *leader) listVolumesOfWriter(writer cluster.ProcessID) ([]cluster.VolumeID, error) {
	index := &l.writerIndex
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if count := l.state.GetMeta().AdoptedCount; count != index.adoptedCount {
		index.volumes, index.next, index.adoptedCount = nil, 0, count
	}
	// The scan outlives the request, so that a retry finds its result.
	added, next, err := l.groupVolumesByWriter(l.term, volumeGrouping{state.View.ListKnownVolumeIDs, cluster.Volume.GetWriter}, index.next)
	if err != nil {
		return nil, err
	}
	if index.volumes == nil {
		index.volumes = map[cluster.ProcessID][]cluster.VolumeID{}
	}
	for process, ids := range added {
		ids = append(ids, index.volumes[process]...)
		slices.Sort(ids)
		index.volumes[process] = slices.Compact(ids)
	}
	index.next = next
	if writer != 0 {
		return slices.Concat(index.volumes[writer], index.volumes[0]), nil
	}
	ids := slices.Concat(slices.Collect(maps.Values(index.volumes))...)
	slices.Sort(ids)
	return ids, nil
}

// listConcurrentVolumes serves protocol.ListConcurrentVolumes.
func (l *leader) listConcurrentVolumes(ctx context.Context, id cluster.VolumeID) (response protocol.ConcurrentVolumes, _ error) {
	meta, err := l.state.AwaitImportedBarrier(ctx)
	if err != nil {
		return response, err
	}
	volume, err := l.state.GetVolume(id)
	if err != nil {
		return response, err
	}
	if id.GetIncarnation().GetSite() == l.options.Endpoint.Site && (volume == nil || !meta.HasAllVolumeLinks(id)) {
		return l.listUnlinkedVolumes(ctx, getWriterProcess(volume))
	}
	err = l.state.View(func(view state.View) (err error) {
		response.Volumes, err = view.ListLinkedVolumes(id)
		return err
	})
	return response, err
}

// listUnlinkedVolumes replaces the links of a volume that precedes cluster version 4 or this directory.
func (l *leader) listUnlinkedVolumes(ctx context.Context, writer cluster.ProcessID) (response protocol.ConcurrentVolumes, err error) {
	if response.Volumes, err = l.listVolumesOfWriter(writer); err != nil {
		return response, err
	}
	for _, id := range response.Volumes {
		volume, err := l.state.GetVolume(id)
		if err != nil {
			return response, err
		}
		if node := volume.Volume.WriterNode; node != "" { // a summary and an adopted volume lack it
			if l.mayHaveQueuedOrphans(ctx, node, response.Volumes) {
				response.PendingNode = node
			}
			break
		}
	}
	return response, nil
}

// mayHaveQueuedOrphans is false for a gateway that will never run again, since its queue is lost.
func (l *leader) mayHaveQueuedOrphans(ctx context.Context, nodeName string, volumes []cluster.VolumeID) bool {
	var writer state.Node
	l.state.ReadTopology(func(topology *replicated.Topology) { writer = topology.Nodes[nodeName] })
	if writer.Removed || writer.Node.URL == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, orphanListTimeout)
	defer cancel()
	queued, err := rpc.Call(ctx, l.options.Client, writer.Node.Endpoint, protocol.ListOrphanVolumes, protocol.Empty{})
	return err != nil || slices.ContainsFunc(queued.Volumes, func(id cluster.VolumeID) bool { return slices.Contains(volumes, id) })
}
