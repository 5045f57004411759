package source

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// remotePieceBytes amortizes a seek at the holder, and delays other traffic on a link of 1 Gbit/s by 4 ms.
const remotePieceBytes = 512 << 10

// remoteBatchConcurrency keeps the link busy while a batch waits for its slowest piece.
const remoteBatchConcurrency = 2

// getBatchConcurrency returns how many batches of one area are read at once. Within a site, a second one would only
// add seeks.
func (s *Set) getBatchConcurrency() int {
	if !s.options.HasLowMemory && slices.ContainsFunc(s.holders, func(h *holder) bool { return h.linkBytes.Load() > iosched.MaxRequestBytes }) {
		return remoteBatchConcurrency
	}
	return 1
}

// readAcrossLink reads the pieces of a range concurrently, as far as the link's budget allows. One TCP connection
// carries less than 1 MB/s over a long link that loses packets.
func (c *heldShard) readAcrossLink(ctx context.Context, request RangeRequest) (buffer.Ref, error) {
	c.holder.linkBytes.Add(int64(request.Length))
	whole := buffer.Get(request.Length)
	reads, ctx := errgroup.WithContext(ctx)
	for start := 0; start < request.Length; start += remotePieceBytes {
		piece := request
		piece.Offset, piece.Length = request.Offset+int64(start), min(request.Length-start, remotePieceBytes)
		reads.Go(func() error { return c.fillAcrossLink(ctx, piece, whole.Bytes[start:]) })
	}
	if err := reads.Wait(); err != nil {
		whole.Release()
		return buffer.Ref{}, err
	}
	return whole, nil
}

func (c *heldShard) fillAcrossLink(ctx context.Context, request RangeRequest, destination []byte) error {
	permit, err := c.holder.options.LinkBudget.Acquire(ctx, c.holder.endpoint, request.Length, sitelink.Bulk)
	if err != nil {
		return err
	}
	defer permit.Release()
	for request.Length > 0 {
		prefix, err := c.readPrefix(ctx, request)
		if err != nil {
			return err
		}
		count := copy(destination, prefix.Bytes)
		prefix.Release()
		destination, request.Offset, request.Length = destination[count:], request.Offset+int64(count), request.Length-count
	}
	return nil
}
