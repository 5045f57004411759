package writer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/transport/replication"
)

var allReplicas = replication.ReplicaSet{{true, true, true}, {true, true, true}}

// openVolume is a volume of a volume pool. Only its log and exceedsMemory change.
type openVolume struct {
	log       *replication.Log
	signer    *objectid.Signer
	endpoints [2][]cluster.Endpoint
	isSpare   bool
	openedAt  time.Time
	// relayIndex is that of the volume's replication.Route.
	relayIndex int
	// exceedsMemory asks the maintainer to close the volume. See loserList.
	exceedsMemory atomic.Bool
}

func (v *openVolume) listStores(replicas replication.ReplicaSet) (stores []cluster.Node) {
	for site := range cluster.Site(2) {
		for position, writeReplica := range v.log.Volume.ListWriteReplicas(site) {
			if replicas[site][position] {
				stores = append(stores, cluster.Node{Name: writeReplica.Node, Endpoint: v.endpoints[site][position]})
			}
		}
	}
	return stores
}

func (v *openVolume) findReplicas(stores []cluster.Node) (replicas replication.ReplicaSet) {
	for _, store := range stores {
		if position := slices.Index(v.endpoints[store.Endpoint.Site], store.Endpoint); position >= 0 {
			replicas[store.Endpoint.Site][position] = true
		}
	}
	return replicas
}

func (v *openVolume) hasAnyStore(stores []cluster.Node) bool {
	return v.findReplicas(stores) != replication.ReplicaSet{}
}

// needsAnyStore reports whether the volume cannot commit without stores.
func (v *openVolume) needsAnyStore(stores []cluster.Node) bool {
	return v.findReplicas(stores).BlocksCommits(&v.log.Volume)
}

// volumeStatus is a snapshot of a volume.
type volumeStatus struct {
	*openVolume
	replication.LogStatus
}

func (v *openVolume) getStatus() volumeStatus { return volumeStatus{v, v.log.GetStatus()} }

func (v volumeStatus) isOpening() bool { return v.Unopened.BlocksCommits(&v.log.Volume) }

// getLagTime returns how long a committed entry has waited for a third replica.
func (v volumeStatus) getLagTime(now time.Time) time.Duration {
	if v.OldestLagging.CommittedAt.IsZero() {
		return 0
	}
	return now.Sub(v.OldestLagging.CommittedAt)
}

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
