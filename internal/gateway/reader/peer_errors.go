package reader

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// maxPeerErrorCount exceeds the length of Link.ListPeers.
const maxPeerErrorCount = 16

// peerErrorHistory orders the other site's peers by their last error reply. A peer that is partitioned from its own site
// answers every read with one. So does a healthy peer for an unreadable needle, and it is therefore not reported as failed.
type peerErrorHistory struct {
	mutex sync.Mutex
	// names ends with the peer of the latest error.
	names []string
}

func (h *peerErrorHistory) recordError(name string, err error) {
	coded, _ := errors.AsType[*errcode.Error](err) // errors.Is would also match the reply of an overloaded peer
	if code := errcode.GetCode(err); code == errcode.Deleted || code == errcode.Busy || coded == sitelink.ErrBudgetExhausted {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.names = append(slices.DeleteFunc(h.names, func(other string) bool { return other == name }), name)
	h.names = h.names[max(len(h.names)-maxPeerErrorCount, 0):]
}

// sortByLastError puts the peers without an error first, and the one with the latest error last.
func (h *peerErrorHistory) sortByLastError(sources []source) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slices.SortStableFunc(sources, func(left, right source) int {
		return cmp.Compare(slices.Index(h.names, left.node.Name), slices.Index(h.names, right.node.Name))
	})
}
