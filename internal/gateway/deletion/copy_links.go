package deletion

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/protocol"
)

// CommitCopies returns nil once both directories know that copies have bytes of object, so that the check of its purge
// covers them. It precedes the answer to the client, and the discard of a copy.
func (b *Batcher) CommitCopies(ctx context.Context, object cluster.NeedleKey, copies ...objectid.ID) error {
	var links []metadata.CopyLink
	for _, id := range copies {
		links = append(links, metadata.CopyLink{Object: object, CopyID: id.FormatUnsigned()})
	}
	return b.CommitLinks(ctx, links)
}

// CommitLinks is CommitCopies for several objects.
func (b *Batcher) CommitLinks(ctx context.Context, links []metadata.CopyLink) error {
	if len(links) == 0 {
		return nil
	}
	err := b.CommitLoggedLinks(ctx, links)
	if err == nil && b.LogCopyLinks != nil {
		b.LogCopyLinks(links)
	}
	return err
}

// CommitLoggedLinks is CommitCopies for links that need no entry in the log.
func (b *Batcher) CommitLoggedLinks(ctx context.Context, links []metadata.CopyLink) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for batch := range slices.Chunk(links, protocol.MaxCopyLinkBatch) {
		if err := b.link.CheckLink(); err != nil {
			return err
		}
		committed := make(chan error, 1)
		go func() { committed <- b.commitTombstones(ctx, protocol.DeleteNeedlesRequest{CopyLinks: batch}, false) }()
		select {
		case err := <-committed:
			if err != nil {
				return err
			}
		case <-b.link.WatchLink():
			return remotesite.ErrLinkDown
		}
	}
	return nil
}
