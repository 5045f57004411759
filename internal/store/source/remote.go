package source

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// remotePieceBytes amortizes a seek at the holder, and delays other traffic on a link of 1 Gbit/s by 4 ms.
const remotePieceBytes = 512 << 10

// remoteBatchConcurrency keeps the link busy while a batch waits for its slowest piece.
const remoteBatchConcurrency = 2

const (
	// maxRemoteGapBytes is about what a further call costs on the link.
	maxRemoteGapBytes     = 1 << 10
	remoteSpanConcurrency = 16
)

// getBatchConcurrency returns how many batches of one area are read at once. Within a site, a second one would only
// add seeks.
func (s *Set) getBatchConcurrency() int {
	if !s.options.HasLowMemory && s.CountLinkBytes() > iosched.MaxRequestBytes {
		return remoteBatchConcurrency
	}
	return 1
}

// readAcrossLink reads the pieces of a range concurrently, as far as the link's budget allows. One TCP connection
// carries less than 1 MB/s over a long link that loses packets.
func (h *holder) readAcrossLink(ctx context.Context, offset int64, length int, readPrefix prefixReader) (buffer.Ref, error) {
	whole := buffer.Get(length)
	reads, ctx := errgroup.WithContext(ctx)
	for start := 0; start < length; start += remotePieceBytes {
		reads.Go(func() error {
			return h.fillAcrossLink(ctx, offset+int64(start), whole.Bytes[start:min(start+remotePieceBytes, length)], readPrefix)
		})
	}
	if err := reads.Wait(); err != nil {
		whole.Release()
		return buffer.Ref{}, err
	}
	return whole, nil
}

// prefixReader returns a nonempty prefix of a range.
type prefixReader func(ctx context.Context, offset int64, length int) (buffer.Ref, error)

func (h *holder) fillAcrossLink(ctx context.Context, offset int64, destination []byte, readPrefix prefixReader) error {
	if h.options.AwaitLinkBytes != nil {
		if err := h.options.AwaitLinkBytes(ctx, len(destination)); err != nil {
			return err
		}
	}
	permit, err := h.options.LinkBudget.Acquire(ctx, h.endpoint, len(destination), sitelink.Bulk)
	if err != nil {
		return err
	}
	defer permit.Release()
	for len(destination) > 0 {
		prefix, err := readPrefix(ctx, offset, len(destination))
		if err != nil {
			return err
		}
		count := copy(destination, prefix.Bytes)
		prefix.Release()
		h.linkBytes.Add(int64(count))
		destination, offset = destination[count:], offset+int64(count)
	}
	return nil
}

// CountLinkBytes returns the record bytes that the set has received from the other site.
func (s *Set) CountLinkBytes() (byteCount int64) {
	for _, h := range s.holders {
		byteCount += h.linkBytes.Load()
	}
	return byteCount
}
