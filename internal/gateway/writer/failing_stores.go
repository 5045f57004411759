package writer

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/transport/replication"
)

// failingStore is a store that is late in a volume, or has ended one.
type failingStore struct {
	node cluster.Node
	// isRelaySuspect means that the relay with relayIndex has not opened the replica, so another relay may reach the store.
	isRelaySuspect bool
	relayIndex     int
}

func (m *maintainer) listFailingStores(volume volumeStatus, replicas replication.ReplicaSet) (stores []failingStore) {
	remoteSite := m.options.Node.Endpoint.Site.GetPeer()
	for _, node := range volume.listStores(replicas) {
		position := slices.Index(volume.endpoints[remoteSite][:], node.Endpoint)
		stores = append(stores, failingStore{node, position >= 0 && volume.Unopened[remoteSite][position], volume.relayIndex})
	}
	return stores
}

// orderFailingStores moves the stores that only the other relay could not open to the end, where a small site's directory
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
