package directory

import (
	"cmp"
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

// maxAdjacentDistance is how many earlier and later volumes of a writer count as concurrent whatever their times, which
// come from one leader's clock.
const maxAdjacentDistance = 16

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

// getWriterProcess returns zero, which stands for any writer, if the volume is adopted or nil.
func getWriterProcess(volume *state.Volume) cluster.ProcessID {
	if volume == nil {
		return 0
	}
	return volume.Volume.WriterProcess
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
	added, next, err := l.groupVolumesByWriter(l.term, state.View.ListKnownVolumeIDs, index.next)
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

func (l *leader) listConcurrentVolumes(ctx context.Context, id cluster.VolumeID) (response protocol.ConcurrentVolumes, _ error) {
	volume, err := l.state.GetVolume(id)
	if err != nil {
		return response, err
	}
	volume = cmp.Or(volume, &state.Volume{}) // an unknown volume may have had any writer, at any time
	endsBefore := func(earlier, later *state.Volume) bool {
		endUnix := earlier.SealedUnix + concurrencyMarginSeconds // precedes the creation only by a wrong clock
		return earlier.Sealed && earlier.GetCreatedUnix() <= endUnix && endUnix < later.GetCreatedUnix()
	}
	writerNode := volume.Volume.WriterNode // a summary lacks it
	ids, err := l.listVolumesOfWriter(volume.Volume.WriterProcess)
	ownIndex := slices.Index(ids, id)
	for index, otherID := range ids {
		other, err := l.state.GetVolume(otherID)
		if err != nil {
			return response, err
		}
		isAdjacent := getWriterProcess(other) == getWriterProcess(volume) && max(index-ownIndex, ownIndex-index) <= maxAdjacentDistance
		if otherID != id && (isAdjacent || !endsBefore(other, volume) && !endsBefore(volume, other)) {
			response.Volumes, writerNode = append(response.Volumes, otherID), cmp.Or(writerNode, other.Volume.WriterNode)
		}
	}
	if l.mayHaveQueuedOrphans(ctx, writerNode, append(slices.Clone(response.Volumes), id)) {
		response.PendingNode = writerNode
	}
	return response, err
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
