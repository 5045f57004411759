package deletion

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// maxDeferredLinks also bounds the markers in the ledger, each of which has at least two links.
const maxDeferredLinks = 20_000

// deferredLinks is one call of DeferLinks.
type deferredLinks struct {
	links    []metadata.CopyLink
	discards []cluster.NeedleKey
}

// CanDeferLinks reports whether the queue of DeferLinks has room. Concurrent callers may exceed its limit.
func (b *Batcher) CanDeferLinks() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.deferredLinkCount < maxDeferredLinks
}

// DeferLinks commits links in the background and in order, and then deletes discards. The queue is only in memory.
func (b *Batcher) DeferLinks(links []metadata.CopyLink, discards ...cluster.NeedleKey) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.deferred = append(b.deferred, deferredLinks{links, discards})
	b.deferredLinkCount += len(links)
	b.linksDeferred.Notify()
}

func (b *Batcher) runDeferredLinks(ctx context.Context) {
	for ctx.Err() == nil {
		b.linksDeferred.WaitIndefinitely(ctx)
		for ctx.Err() == nil && !b.tryCommitDeferredLinks(ctx) {
			wakeup.Sleep(ctx, orphanDelay)
		}
	}
}

// tryCommitDeferredLinks reports whether it has emptied the queue.
func (b *Batcher) tryCommitDeferredLinks(ctx context.Context) bool {
	for {
		b.mutex.Lock()
		if len(b.deferred) == 0 {
			b.mutex.Unlock()
			return true
		}
		first := b.deferred[0]
		b.mutex.Unlock()
		if b.CommitLinks(ctx, first.links) != nil {
			return false
		}
		b.mutex.Lock()
		b.deferred, b.deferredLinkCount = slices.Delete(b.deferred, 0, 1), b.deferredLinkCount-len(first.links)
		b.mutex.Unlock()
		b.DiscardNeedles(first.discards...)
	}
}
