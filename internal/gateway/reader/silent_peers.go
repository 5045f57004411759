package reader

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// peerPingTimeout exceeds the round trip at which the link counts as cut.
const peerPingTimeout = time.Second

var errPeerFailed = &errcode.Error{Code: errcode.Unavailable, Message: "the peer has failed since the read was planned"}

// callRemotePeer is callSource within the link's budget. A peer is silent if the transport fails, or if the call stalls
// and a ping does too. It then sends no bytes, so its permit is released, although the call continues.
func (r *Reader) callRemotePeer(ctx context.Context, query Query, a *attempt) error {
	permit, err := r.options.LinkBudget.Acquire(ctx, a.node.Endpoint, query.LocateRecord().Length, sitelink.Interactive)
	if err != nil {
		return err
	}
	var conclusion sync.Once
	defer conclusion.Do(permit.Release)
	if !a.isFaulty && r.options.Peers.GetStatus(a.node.Endpoint) == peerstats.Failed {
		a.needsReplacement.Store(true)
		return errPeerFailed
	}
	recordSilence := func() {
		r.peerErrors.recordError(a.node.Name, errReadTimeout)
		a.needsReplacement.Store(true)
		permit.Release()
	}
	defer time.AfterFunc(stallTimeout, func() {
		if r.isPeerSilent(a.node.Endpoint) {
			r.options.Peers.RecordStatus(a.node, peerstats.Failed)
			conclusion.Do(recordSilence)
		}
	}).Stop()
	// The reply takes its share of the link even after a cancellation, so the call keeps its permit until the deadline.
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	defer cancel()
	if err = r.callSource(ctx, query, a); isTransportError(err) && !a.isInterrupted(ctx) {
		conclusion.Do(recordSilence)
	}
	return err
}

// isPeerSilent shares one ping among concurrent callers.
func (r *Reader) isPeerSilent(peer cluster.Endpoint) bool {
	_, err, _ := r.peerPings.Do(peer.Address, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), peerPingTimeout)
		defer cancel()
		return nil, r.pingPeer(ctx, peer)
	})
	return err != nil
}

// replaceSilentPeers adds an unused peer to the plan for each silent one.
func (h *hedgedRead) replaceSilentPeers() {
	for _, silent := range h.attempts {
		if !silent.needsReplacement.Swap(false) || h.options.Link.IsLinkDown() {
			continue
		}
		for _, peer := range h.appendRemoteSources(nil) {
			if !slices.ContainsFunc(h.plan, peer.isSameAs) && !slices.ContainsFunc(h.attempts, func(a *attempt) bool { return a.isSameAs(peer) }) {
				h.plan = append(h.plan, peer)
				sortSources(h.plan)
				break
			}
		}
	}
}
