package source

import (
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const (
	mountTimeout = time.Second
	// maxTurnTimeout ends a read whose caller has timed out, since BulkData handlers do not notice that.
	maxTurnTimeout = time.Minute
)

// copyServer serves a store's copies as sources. It implements LocalStore.
type copyServer struct {
	store *store.Store
}

func (c copyServer) ListCopies(ctx context.Context, id cluster.VolumeID) (reports []metadata.CopyReport, _ buffer.Ref, err error) {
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

func (c copyServer) ReadIndex(_ context.Context, request IndexRequest) (response IndexResponse, _ buffer.Ref, _ error) {
	held := c.store.FindCopy(request.Volume, request.Copy)
	switch {
	case held == nil:
		return response, buffer.Ref{}, errcode.ErrNotHeld
	case request.Fragment < 0 || request.Fragment >= cluster.DataFragments:
		return response, buffer.Ref{}, errcode.Errorf(errcode.Invalid, "fragment is %d, expected a data fragment", request.Fragment)
	case held.GetInfo().Form != cluster.ParityFragment:
		// The list comes first: a patch in between only corrects the index and shortens the list.
		response.BadNeedles = held.ListBadNeedles()
		return response, buffer.Ref{Bytes: held.GetIndex().AppendTo(nil)}, nil
	}
	indexes, err := held.LoadStripeIndexes()
	if err != nil {
		return response, buffer.Ref{}, held.ClassifyReadError(err)
	}
	return response, buffer.Ref{Bytes: indexes[request.Fragment].AppendTo(nil)}, nil
}

// ReadCopy makes exactly one transfer on the disk, so its duration tells a stalled store from a busy one.
func (c copyServer) ReadCopy(ctx context.Context, request RangeRequest) (response RangeResponse, data buffer.Ref, err error) {
	held := c.store.FindCopy(request.Volume, request.Copy)
	if held == nil {
		return response, data, errcode.ErrNotHeld
	}
	ctx, cancel := context.WithTimeout(ctx, maxTurnTimeout)
	defer cancel()
	length, pacer := min(request.Length, iosched.MaxRequestBytes), held.Disk.NewPacer(request.Priority, nil)
	data, err = held.ReadRangeUncached(ctx, request.Offset, length, pacer)
	if request.IsDecodeInput && errors.Is(err, volume.ErrCorrupt) {
		data, err = held.ReadRangePaced(ctx, request.Offset, length, pacer, true)
	}
	if held.GetInfo().Form == cluster.ParityFragment {
		response.Checksum = needle.UpdateChecksum(0, data.Bytes)
	}
	return response, data, held.ClassifyReadError(err)
}
