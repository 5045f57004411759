package deletion

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const maxQueuedCopyLinks = 20 * protocol.MaxCopyLinkBatch

// LinkCopies tells the directories that copies have bytes of object, so that the check of its erasure covers them. It
// waits for at most orphanSaveTimeout, and then goes on in the background.
func (b *Batcher) LinkCopies(ctx context.Context, object cluster.NeedleKey, copies ...objectid.ID) {
	var links []metadata.CopyLink
	for _, id := range copies {
		links = append(links, metadata.CopyLink{Object: object, CopyID: id.FormatUnsigned()})
	}
	ctx, cancel := context.WithTimeout(ctx, orphanSaveTimeout)
	defer cancel()
	if len(links) > 0 && !b.tryCommit(func() error { return b.commitCopyLinks(ctx, links) }) {
		b.queueCopyLinks(links)
	}
}

func (b *Batcher) queueCopyLinks(links []metadata.CopyLink) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.copyLinks = append(b.copyLinks, links...); len(b.copyLinks) > maxQueuedCopyLinks {
		b.logger.Warn("copy link queue is full; erasure-status will not cover some copies", "link_count", len(b.copyLinks)-maxQueuedCopyLinks)
		b.copyLinks = b.copyLinks[:maxQueuedCopyLinks]
	}
	b.orphansQueued.Notify()
}

func (b *Batcher) sendCopyLinks(ctx context.Context) {
	b.mutex.Lock()
	links := b.copyLinks
	b.copyLinks = nil
	b.mutex.Unlock()
	if len(links) > 0 && b.commitCopyLinks(ctx, links) != nil {
		b.queueCopyLinks(links)
	}
}

func (b *Batcher) commitCopyLinks(ctx context.Context, links []metadata.CopyLink) error {
	for batch := range slices.Chunk(links, protocol.MaxCopyLinkBatch) {
		callCtx, cancel := context.WithTimeout(ctx, commitTimeout)
		_, err := rpc.CallDirectory(callCtx, b.directory, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{CopyLinks: batch})
		if cancel(); err != nil && errcode.GetCode(err) != errcode.Invalid { // an older cluster version has no links
			return err
		}
		b.isCommitStalled.Store(false)
	}
	return nil
}
