package jobs

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/iosched"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/jobs/source"
	"github.com/mipic/haystore/internal/volume"
)

const (
	mountTimeout = time.Second
	// maxTurnTimeout ends a read whose caller has long given up, since BulkData handlers do not notice that.
	maxTurnTimeout = time.Minute
)

// copyServer serves a store's copies as sources. It implements source.LocalStore.
type copyServer struct {
	store *store.Store
}

func (c copyServer) ListCopies(ctx context.Context, id cluster.VolumeID) (reports []rpc.CopyReport, _ buffer.Ref, err error) {
	if len(c.store.ListCopies(id)) == 0 {
		// A store that is still mounting must not claim that it has none.
		ctx, cancel := context.WithTimeout(ctx, mountTimeout)
		defer cancel()
		for _, disk := range c.store.ListDisks() {
			if err := disk.AwaitMount(ctx); err != nil {
				return nil, buffer.Ref{}, err
			}
		}
	}
	for _, held := range c.store.ListCopies(id) {
		reports = append(reports, held.GetReport())
	}
	return reports, buffer.Ref{}, nil
}

func (c copyServer) ReadIndex(_ context.Context, request source.IndexRequest) (response source.IndexResponse, _ buffer.Ref, _ error) {
	held := c.store.FindCopy(request.Volume, request.Copy)
	switch {
	case held == nil:
		return response, buffer.Ref{}, rpc.ErrNotHeld
	case request.Fragment < 0 || request.Fragment >= cluster.DataFragments:
		return response, buffer.Ref{}, rpc.Errorf(rpc.CodeInvalid, "fragment is %d, expected a data fragment", request.Fragment)
	case held.GetInfo().Form != cluster.ParityFragment:
		// The list comes first: a patch in between only corrects the index and shortens the list.
		response.BadNeedles = held.ListBadNeedles()
		return response, buffer.Ref{Bytes: held.GetIndex().AppendTo(nil)}, nil
	}
	indexes, err := held.LoadStripeIndexes()
	if err != nil {
		return response, buffer.Ref{}, classifyReadError(held, err)
	}
	return response, buffer.Ref{Bytes: indexes[request.Fragment].AppendTo(nil)}, nil
}

// ReadCopy makes exactly one transfer on the disk, so its duration tells a stalled store from a busy one.
func (c copyServer) ReadCopy(ctx context.Context, request source.RangeRequest) (response source.RangeResponse, data buffer.Ref, err error) {
	held := c.store.FindCopy(request.Volume, request.Copy)
	if held == nil {
		return response, data, rpc.ErrNotHeld
	}
	ctx, cancel := context.WithTimeout(ctx, maxTurnTimeout)
	defer cancel()
	length, pacer := min(request.Length, iosched.MaxRequestBytes), newPacer(held.Disk, request.Priority, nil)
	data, err = held.ReadRangeUncached(ctx, request.Offset, length, pacer)
	if request.IsDecodeInput && errors.Is(err, volume.ErrCorrupt) {
		data, err = held.ReadRangePaced(ctx, request.Offset, length, pacer, true)
	}
	if held.GetInfo().Form == cluster.ParityFragment {
		response.Checksum = needle.UpdateChecksum(0, data.Bytes)
	}
	return response, data, classifyReadError(held, err)
}

// isDamage tells lost bytes from a failure to look at them.
func isDamage(err error) bool {
	return errors.Is(err, volume.ErrCorrupt) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOENT)
}

// classifyReadError records the error of a read from held, and gives it the code that callers act on.
func classifyReadError(held *store.Copy, err error) error {
	held.Disk.RecordError(err)
	switch {
	case errors.Is(err, volume.ErrClosed):
		return rpc.ErrNotHeld
	case errors.Is(err, volume.ErrOutOfRange):
		return rpc.Errorf(rpc.CodeInvalid, "%v", err)
	case isDamage(err):
		return rpc.Errorf(rpc.CodeCorrupt, "%v", err)
	}
	return err
}
