package scale

import (
	"log/slog"
	"sort"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/lease"
	"github.com/mipic/haystore/internal/sys/clock"
)

// remoteRenewalCall is the name under which a renewal in the other site is recorded.
const remoteRenewalCall = "RenewLease (other site)"

// mountDisks gives the node a store's real lease client. With a zero savedCursor, the disks have no tombstone files.
func (n *simulatedNode) mountDisks(savedCursor metadata.Cursor) {
	n.leases = lease.NewClient(lease.Options{
		Site: n.node.Endpoint.Site, Directory: n.directory, PeerDirectory: n.peerDirectory, Logger: slog.New(slog.DiscardHandler), Simulation: n,
	})
	var lastVolume cluster.VolumeID
	saved := tombstonefile.Entry{State: tombstonefile.Complete, Tombstones: roaring.New()}
	for _, shards := range n.shards {
		contents := tombstonefile.Contents{Cursor: savedCursor, Volumes: make(map[cluster.VolumeID]tombstonefile.Entry, len(shards))}
		for _, ref := range shards {
			id := getVolumeID(int(ref.volumeIndex))
			contents.Volumes[id], lastVolume = saved, max(lastVolume, id)
		}
		n.leases.AddDisk(contents)
	}
	n.lastVolume = n.leases.AcquireVolume(lastVolume)
}

func (n *simulatedNode) ObserveRenewal(site cluster.Site, sentAt time.Time, err error) {
	name := protocol.RenewLease.Name
	if site != n.node.Endpoint.Site {
		name = remoteRenewalCall
	}
	n.recorder.recordCall(name, sentAt, err)
}

func (n *simulatedNode) ObserveUpdates(updates []protocol.TombstoneUpdate) {
	n.recorder.addRecords(len(updates))
}

// sampleLease records the age of the node's oldest lease, from its first grant on.
func (n *simulatedNode) sampleLease() {
	const resolution = 100 * time.Millisecond
	now := (clock.Clock{}).Now()
	remaining := resolution * time.Duration(sort.Search(int(protocol.LeaseDuration/resolution), func(step int) bool {
		return n.lastVolume.CheckNeedle(0, now.Add(time.Duration(step)*resolution)) != nil
	}))
	if remaining > 0 || n.isServing {
		n.recorder.recordLeaseAge(protocol.LeaseDuration - remaining)
	}
	n.isServing = remaining > 0
}
