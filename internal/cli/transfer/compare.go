package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/client"
)

// originAttribute is the extended attribute that lets a repeated get skip a file without reading the object again.
const originAttribute = "user.haystore.origin"

var errContentDiffers = errors.New("file exists with other content")

// compareFile returns errContentDiffers or client.ErrNotFound unless the object is what an upload of the file would
// store. The ID's size and CRC32C can only prove a difference: all files of one size that end with their own CRC32C
// have the same one.
func (b Batch) compareFile(ctx context.Context, localPath, contentType string, id client.ID) error {
	if !matchesTTL(id.GetExpiry(), b.TTL) {
		return errContentDiffers
	}
	digest, _, err := digestFile(os.Open, localPath, id)
	if err != nil {
		return err
	}
	if err := b.compareDigest(ctx, id, digest, contentType); err != nil {
		return err
	}
	return b.Client.CheckExistence(ctx, id)
}

// matchesTTL allows a tenth of ttl for the time since an interrupted run, and 2 s for rounding.
func matchesTTL(expiry time.Time, ttl time.Duration) bool {
	if expiry.IsZero() || ttl == 0 {
		return expiry.IsZero() && ttl == 0
	}
	excess := time.Until(expiry) - ttl
	return -ttl/10 <= excess && excess <= ttl/10+2*time.Second
}

// compareDigest also compares the object's type, unless contentType is empty.
func (b Batch) compareDigest(ctx context.Context, id client.ID, expected []byte, contentType string) error {
	reader, err := b.Client.Get(ctx, id)
	if err != nil {
		return err
	}
	defer reader.Close()
	if contentType != "" && reader.ContentType != contentType {
		return errContentDiffers
	}
	digest := newDigest(id)
	if err := copyContent(digest, reader, func(int) {}); err != nil || bytes.Equal(digest.Sum(nil), expected) {
		return err
	}
	return errContentDiffers
}

// digestFile returns the digest of a file whose size and CRC32C match id, and whether its originAttribute has that digest.
func digestFile(open func(string) (*os.File, error), name string, id client.ID) (sum []byte, isDownloaded bool, err error) {
	file, err := open(name)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	digest := newDigest(id)
	if info, err := file.Stat(); err != nil || info.Size() != id.GetSize() || id.Verify(io.TeeReader(file, digest)) != nil {
		return nil, false, errContentDiffers
	}
	sum, origin := digest.Sum(nil), make([]byte, sha256.Size)
	_, _ = unix.Fgetxattr(int(file.Fd()), originAttribute, origin) // without the attribute, origin matches no digest
	return sum, bytes.Equal(origin, sum), nil
}

// newDigest starts a hash of id and the content, which identifies both without revealing id.
func newDigest(id client.ID) hash.Hash {
	digest := sha256.New()
	digest.Write([]byte(id))
	return digest
}
