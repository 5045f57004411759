package writer

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// An append that is durable in this site can be offered to the name table, which binds it once two stores of the other site
// have confirmed it. This process may never learn of those confirmations. So until the table declines, it neither supersedes
// nor discards the needle, nor seals its volume without it.

// maxOfferQueueDelay is the delay of a volume pool from which the table would decline most offers.
const maxOfferQueueDelay = 25 * time.Millisecond

// Offer does not block. Its channel yields one result, within a bounded time. True means that no row will ever have the needle.
type Offer func(Receipt, protocol.RemoteAppend) (isDeclined <-chan bool)

type offerKey struct{}

// WithOffer returns a context with which Append may call offer once, for the first attempt of an image. Unless that is declined,
// Append returns the offered receipt, which then proves only what the table's answer does.
func WithOffer(ctx context.Context, offer Offer) context.Context {
	return context.WithValue(ctx, offerKey{}, offer)
}

func (w *Writer) selectOffer(ctx context.Context, pool *volumePool, now time.Time) Offer {
	offer, _ := ctx.Value(offerKey{}).(Offer)
	if offer == nil || pool != w.images || pool.getQueueDelay(now) > maxOfferQueueDelay {
		return nil
	}
	return offer
}

// canOffer requires the confirmations that permit a discard, because the table's refusal may be followed by one.
func (u *upload) canOffer(latest *attempt) bool {
	if u.offer == nil || latest == nil || len(u.attempts) > 1 {
		return false
	}
	self := u.volumePool.options.Node
	latest.entry.WatchProgress()
	return !latest.entry.GetStatus().DurableAt[self.Endpoint.Site].IsZero() && latest.isConfirmedLocally(self)
}

// runOffer returns true once a is committed, or the table may have bound it.
func (u *upload) runOffer(a *attempt) (isWinner bool) {
	offer := u.offer
	if u.offer = nil; !a.entry.SetOffered(true) {
		return false
	}
	site := u.volumePool.options.Node.Endpoint.Site.GetPeer()
	remote := protocol.RemoteAppend{Site: site, Needle: a.entry.Key, HeaderChecksum: a.entry.GetAttempt().HeaderChecksum}
	for position, replica := range a.volume.log.Volume.ListWriteReplicas(site) {
		remote.Replicas = append(remote.Replicas, protocol.RemoteReplica{WriteReplica: replica, Address: a.volume.endpoints[site][position].Address})
	}
	for result := offer(a.getReceipt(), remote); !isCommitted(a.status); a.status = a.entry.GetStatus() {
		select {
		case <-u.changed:
		case isDeclined := <-result:
			if a.status = a.entry.GetStatus(); isDeclined {
				a.entry.SetOffered(false)
			}
			return !isDeclined
		}
	}
	return true
}
