package deletion

import (
	"cmp"
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func newCopyLinks(object cluster.NeedleKey, copies []objectid.ID) (links []metadata.CopyLink) {
	for _, id := range copies {
		links = append(links, metadata.CopyLink{Object: object, CopyID: id.FormatUnsigned()})
	}
	return links
}

// LinkCopies tells the directories that copies have bytes of object, so that the check of its erasure covers them. If
// they commit nothing within orphanSaveTimeout, it goes on like LinkCopiesLater.
func (b *Batcher) LinkCopies(ctx context.Context, object cluster.NeedleKey, copies ...objectid.ID) {
	links := newCopyLinks(object, copies)
	if len(links) == 0 {
		return
	}
	commitCtx, cancel := context.WithTimeout(ctx, orphanSaveTimeout)
	defer cancel()
	defer awaitSync(commitCtx, b.startLogging(links))
	if !b.tryCommit(func() error { return b.commitCopyLinks(commitCtx, links) }) {
		b.saveCopyLinks(ctx, links)
	}
}

// LinkCopiesLater commits the links in the background. It waits, for at most orphanSaveTimeout, until they are durable
// both here and at a gateway of the other site, which commits them too.
func (b *Batcher) LinkCopiesLater(ctx context.Context, object cluster.NeedleKey, copies ...objectid.ID) {
	links := newCopyLinks(object, copies)
	b.startLogging(links)
	b.saveCopyLinks(ctx, links)
}

func (b *Batcher) startLogging(links []metadata.CopyLink) <-chan struct{} {
	logged := make(chan struct{})
	go func() {
		defer close(logged)
		if b.LogCopyLinks == nil {
			return
		}
		if err := b.LogCopyLinks(links); err != nil {
			b.logger.Debug("cannot log copy links", "error", err) // a restore reports the incomplete log
		}
	}()
	return logged
}

func (b *Batcher) saveCopyLinks(ctx context.Context, links []metadata.CopyLink) {
	ctx, cancel := context.WithTimeout(ctx, orphanSaveTimeout)
	defer cancel()
	defer awaitSync(ctx, b.queueCopyLinks(links))
	if b.link.IsLinkDown() {
		return
	}
	forwarded := make(chan error, 1)
	go func() {
		forwarded <- rpc.CallAny(ctx, b.directory.Client, b.link.ListPeerGateways(), protocol.QueueCopyLinks, links)
	}()
	select {
	case err := <-forwarded:
		if err != nil {
			b.logger.Debug("no gateway of the other site has taken the copy links", "error", err)
		}
	case <-b.link.WatchLink():
	}
}

func awaitSync(ctx context.Context, synced <-chan struct{}) (isSynced bool) {
	select {
	case <-synced:
		return true
	case <-ctx.Done():
		return false
	}
}

// QueueForwardedLinks serves protocol.QueueCopyLinks.
func (b *Batcher) QueueForwardedLinks(ctx context.Context, links []metadata.CopyLink) (protocol.Empty, error) {
	if len(links) > protocol.MaxCopyLinkBatch {
		return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "request has %d copy links, expected at most %d", len(links), protocol.MaxCopyLinkBatch)
	}
	ctx, cancel := context.WithTimeout(ctx, orphanSaveTimeout)
	defer cancel()
	if !awaitSync(ctx, b.queueCopyLinks(links)) {
		return protocol.Empty{}, errcode.Errorf(errcode.Unavailable, "the copy links were not saved within %s", orphanSaveTimeout)
	}
	return protocol.Empty{}, nil
}

// CommitLoggedLinks returns once both directories have links, which it neither logs nor queues.
func (b *Batcher) CommitLoggedLinks(ctx context.Context, links []metadata.CopyLink) error {
	return cmp.Or(b.commitCopyLinks(ctx, links), ctx.Err())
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
