package deletion

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// A build of cluster version 3 queued its uncommitted copy links in a file beside the orphan file.
const (
	linkFileName     = "links"
	linkChecksumSize = 4
)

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
	return codec.DecodeMessage(encoded[:length], &b.copyLinks)
}

// commitLoadedLinks retries until ctx ends, and removes the file once its links are committed.
func (b *Batcher) commitLoadedLinks(ctx context.Context) {
	for len(b.copyLinks) > 0 && ctx.Err() == nil { // no other goroutine writes the field
		if b.CommitLoggedLinks(ctx, b.copyLinks) != nil {
			wakeup.Sleep(ctx, orphanDelay)
			continue
		}
		b.mutex.Lock()
		b.copyLinks = nil
		b.mutex.Unlock()
		_ = b.file.fileSystem.Remove(b.file.getLinkFilePath()) // a repeated commit changes nothing
	}
}
