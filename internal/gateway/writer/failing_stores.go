package writer

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/transport/replication"
)

// failingStore is a store that is late in a volume, or has ended one.
type failingStore struct {
	node cluster.Node
	// isRelaySuspect means that the relay with relayIndex has not opened the replica or gets no answer from it, so another relay may reach the store.
	isRelaySuspect bool
	relayIndex     int
}

func (m *maintainer) listFailingStores(volume volumeStatus, replicas replication.ReplicaSet) (stores []failingStore) {
	remoteSite := m.options.Node.Endpoint.Site.GetPeer()
	for _, node := range volume.listStores(replicas) {
		position := slices.Index(volume.endpoints[remoteSite], node.Endpoint)
		isRelaySuspect := position >= 0 && (volume.Unopened[remoteSite][position] || volume.Failure == nil)
		stores = append(stores, failingStore{node, isRelaySuspect, volume.relayIndex})
	}
	return stores
}

// chooseRelay returns preferredIndex, unless several stores fail behind that relay and fewer behind the other.
func chooseRelay(stores []failingStore, remoteSite cluster.Site, preferredIndex int) int {
	names := [2]map[string]bool{{}, {}}
	for _, store := range stores {
		if store.node.Endpoint.Site == remoteSite {
			names[store.relayIndex][store.node.Name] = true
		}
	}
	if len(names[preferredIndex]) > max(len(names[1-preferredIndex]), 1) {
		return 1 - preferredIndex
	}
	return preferredIndex
}

// orderFailingStores moves the stores that only the other relay does not reach to the end, where a small site's directory
// still uses them. In a partitioned site, each relay would otherwise keep getting the stores that only the other reaches.
func orderFailingStores(stores []failingStore, relayIndex int) (ordered []cluster.Node) {
	var trailing []cluster.Node
	for _, store := range stores {
		if store.isRelaySuspect && store.relayIndex != relayIndex {
			trailing = append(trailing, store.node)
		} else {
			ordered = append(ordered, store.node)
		}
	}
	return append(ordered, trailing...)
}
