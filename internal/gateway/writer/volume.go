package writer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/transport/replication"
)

var allReplicas = replication.ReplicaSet{{true, true}, {true, true}}

// openVolume is a volume of a volume pool. Only its log and exceedsMemory change.
type openVolume struct {
	log       *replication.Log
	signer    *objectid.Signer
	endpoints [2][cluster.ReplicasPerSite]cluster.Endpoint
	isSpare   bool
	openedAt  time.Time
	// relayIndex is that of the volume's replication.Route.
	relayIndex int
	// exceedsMemory asks the maintainer to close the volume. See loserList.
	exceedsMemory atomic.Bool
}

func (v *openVolume) listStores(replicas replication.ReplicaSet) (stores []cluster.Node) {
	for site, writeReplicas := range v.log.Volume.WriteReplicas {
		for position, writeReplica := range writeReplicas {
			if replicas[site][position] {
				stores = append(stores, cluster.Node{Name: writeReplica.Node, Endpoint: v.endpoints[site][position]})
			}
		}
	}
	return stores
}

func (v *openVolume) hasAnyStore(stores []cluster.Node) bool {
	return slices.ContainsFunc(stores, func(store cluster.Node) bool {
		return slices.Contains(v.endpoints[store.Endpoint.Site][:], store.Endpoint)
	})
}

// volumeStatus is a snapshot of a volume.
type volumeStatus struct {
	*openVolume
	replication.LogStatus
}

func (v *openVolume) getStatus() volumeStatus { return volumeStatus{v, v.log.GetStatus()} }

func (v volumeStatus) isOpening() bool { return v.Unopened != replication.ReplicaSet{} }

// getStallTime returns how long a response has been pending without any commit. A volume that works through
// a backlog is not stalled: under overload every volume has one, and replacing them would only add work.
func (v volumeStatus) getStallTime(now time.Time) time.Duration {
	return min(getStoreTime(v.Oldest, now), now.Sub(v.LastCommitted.CommittedAt))
}

// getStoreTime returns how long an entry has waited for its stores after it had crossed the link. Only that time
// differs between volumes, so a slow link causes neither hedges nor new volumes.
func getStoreTime(entry replication.EntryStatus, now time.Time) time.Duration {
	switch {
	case entry.DeliveredAt.IsZero():
		return 0
	case entry.CommittedAt.IsZero():
		return now.Sub(entry.DeliveredAt)
	}
	return entry.CommittedAt.Sub(entry.DeliveredAt)
}

// getCost returns an entry's size in whole MiB, and at least 1. Hedges are timed and charged by it.
func getCost(entry replication.EntryStatus) int { return max(entry.RecordBytes>>20, 1) }
