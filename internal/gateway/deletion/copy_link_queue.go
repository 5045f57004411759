package deletion

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	maxQueuedCopyLinks = 20 * protocol.MaxCopyLinkBatch
	linkFileName       = "links"
	linkChecksumSize   = 4
)

// queueCopyLinks returns a channel that is closed once the link file has links, or nil if the queue is full.
func (b *Batcher) queueCopyLinks(links []metadata.CopyLink) (synced <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.copyLinks)+len(links) > maxQueuedCopyLinks {
		b.logger.Warn("copy link queue is full; erasure-status may not cover some copies", "link_count", len(links))
		return nil
	}
	b.copyLinks = append(b.copyLinks, links...)
	b.orphansQueued.Notify()
	b.linksChanged.Notify()
	return b.nextLinkSync
}

// sendCopyLinks keeps each link in the queue until it is committed.
func (b *Batcher) sendCopyLinks(ctx context.Context) {
	b.mutex.Lock()
	links := slices.Clone(b.copyLinks)
	b.mutex.Unlock()
	for batch := range slices.Chunk(links, protocol.MaxCopyLinkBatch) {
		if b.commitCopyLinks(ctx, batch) != nil {
			b.orphansQueued.Notify()
			return
		}
		b.mutex.Lock()
		b.copyLinks = slices.Delete(b.copyLinks, 0, len(batch))
		b.mutex.Unlock()
		b.linksChanged.Notify()
	}
}

func (f *orphanFile) getLinkFilePath() string {
	return filepath.Join(filepath.Dir(f.path), linkFileName)
}

func (b *Batcher) loadCopyLinks() error {
	encoded, err := vfs.ReadFile(b.file.fileSystem, b.file.getLinkFilePath())
	length := len(encoded) - linkChecksumSize
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case length < 0 || endian.Uint32(encoded[length:]) != needle.UpdateChecksum(b.file.salt, encoded[:length]):
		return errors.New("checksum mismatch")
	}
	var links []metadata.CopyLink
	if err = codec.DecodeMessage(encoded[:length], &links); err == nil && len(links) > 0 {
		b.queueCopyLinks(links)
	}
	return err
}

// mirrorCopyLinks replaces the link file after each change of the queue, until ctx ends.
func (b *Batcher) mirrorCopyLinks(ctx context.Context) {
	for b.linksChanged.WaitIndefinitely(ctx); ctx.Err() == nil; b.linksChanged.WaitIndefinitely(ctx) {
		b.mutex.Lock()
		links, synced := slices.Clone(b.copyLinks), b.nextLinkSync
		b.nextLinkSync = make(chan struct{})
		b.mutex.Unlock()
		encoded, _ := cbor.Marshal(links) // its types are all encodable
		encoded = endian.AppendUint32(encoded, needle.UpdateChecksum(b.file.salt, encoded))
		if err := vfs.WriteFileAtomically(b.file.fileSystem, b.file.getLinkFilePath(), encoded); err != nil {
			b.logger.Debug("cannot save copy links", "error", err)
			wakeup.Sleep(ctx, orphanFileBackoff)
			b.linksChanged.Notify()
			continue
		}
		close(synced)
	}
}
