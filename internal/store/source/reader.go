package source

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/erasure"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/panics"
)

// reader is one way to obtain the record area of a replica or data fragment: from the file itself, or by decoding
// one choice of other fragments. Its bytes are unverified.
type reader struct {
	// The area covers the sequence numbers from first up to, and excluding, end.
	first, end cluster.Sequence
	fragment   int
	// inputs has one shard, or those to decode from. The last one has the area's index.
	inputs []*heldShard
}

func newDirectReader(shard *heldShard) reader {
	info := shard.report.Info
	return reader{
		first: info.Stripe.Bounds[info.Fragment], end: shard.report.End, fragment: int(info.Fragment), inputs: []*heldShard{shard},
	}
}

// listDecodingReaders returns every way to decode each data fragment of one stripe. fragments has nil for those
// that are unavailable.
func listDecodingReaders(stripe cluster.Stripe, fragments [cluster.WideFragments]*heldShard) []reader {
	var readers []reader
	for target := range stripe.GetWidth() {
		var available []int
		for fragment, shard := range fragments {
			if shard != nil && fragment != target {
				available = append(available, fragment)
			}
		}
		// The other data fragments are too few, so each combination ends with a parity fragment.
		for _, combination := range erasure.ListCombinations(available, stripe.GetWidth()) {
			decoder := reader{first: stripe.Bounds[target], end: stripe.Bounds[target+1], fragment: target}
			for _, fragment := range combination {
				decoder.inputs = append(decoder.inputs, fragments[fragment])
			}
			readers = append(readers, decoder)
		}
	}
	return readers
}

func (r reader) isDirect() bool { return len(r.inputs) == 1 }

func (r reader) loadTable(ctx context.Context) (extentTable, error) {
	return r.inputs[len(r.inputs)-1].loadTable(ctx, r.fragment)
}

func (r reader) readRange(ctx context.Context, offset int64, length int) (buffer.Ref, error) {
	if err := r.findFailure(); err != nil { // before the read takes any of the link's budget
		return buffer.Ref{}, err
	}
	if r.isDirect() {
		return r.inputs[0].readRange(ctx, offset, length, false)
	}
	if h := r.inputs[0].holder; h.distance == OtherSite && h.options.DecodesRemotely {
		return r.decodeAcrossLink(ctx, offset, length)
	}
	decoded := buffer.Get(length)
	for window := range slices.Chunk(decoded.Bytes, r.inputs[0].holder.options.getDecodeWindowBytes(len(r.inputs))) {
		if err := r.decodeWindow(ctx, offset, window); err != nil {
			decoded.Release()
			return buffer.Ref{}, err
		}
		offset += int64(len(window))
	}
	return decoded, nil
}

func (r reader) findFailure() error {
	for _, input := range r.inputs {
		if failure := input.holder.failure.Load(); failure != nil {
			return *failure
		}
	}
	return nil
}

func (r reader) decodeWindow(ctx context.Context, offset int64, window []byte) error {
	if err := r.findFailure(); err != nil {
		return err
	}
	var reads errgroup.Group
	ranges, pieces := erasure.NewRanges(len(r.inputs)), make([]buffer.Ref, len(r.inputs))
	for position, input := range r.inputs {
		reads.Go(func() (err error) {
			defer panics.Recover("job", &err)
			pieces[position], err = input.readRange(ctx, offset, len(window), true)
			ranges[input.report.Info.Fragment] = pieces[position].Bytes
			return err
		})
	}
	decoder, err := r.loadDecoder(ctx)
	err = cmp.Or(reads.Wait(), err)
	defer buffer.ReleaseAll(pieces)
	if err != nil {
		return err
	}
	return decoder.Decode(ranges, offset, r.fragment, window)
}
