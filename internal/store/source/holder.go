package source

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Calls with which a store reads another store's shards in the background. They need no lease, because their
// bytes go into shards, which answer only under a lease of their own.
var (
	// ListShards returns the store's shards of a volume.
	ListShards = protocol.NewNodeMethod[cluster.VolumeID, []metadata.ShardReport]("ListCopies", protocol.AllowNodes|protocol.BulkData)
	// RescanShards calls store.Shard.RescanWithSalt for each shard of a volume.
	RescanShards = protocol.NewNodeMethod[RescanRequest, protocol.Empty]("RescanShards", protocol.AllowNodes|protocol.BulkData)
	// ReadIndex returns an encoded index as its payload.
	ReadIndex = protocol.NewNodeMethod[IndexRequest, IndexResponse]("ReadIndex", protocol.AllowNodes|protocol.BulkData)
	// ReadShard returns a range of a record area as its payload, or a nonempty prefix of it if the disk's scheduler
	// would make the caller wait long for the whole. Parity is verified, and the caller verifies records.
	ReadShard = protocol.NewNodeMethod[RangeRequest, RangeResponse]("ReadCopy", protocol.AllowNodes|protocol.BulkData|protocol.Budgeted)
	// ReadShardHeaders returns the unverified headers at a nonempty prefix of the offsets as its payload.
	ReadShardHeaders = protocol.NewNodeMethod[HeadersRequest, protocol.Empty]("ReadCopyHeaders", protocol.AllowNodes|protocol.BulkData)
)

// IndexRequest names the index of a replica or data fragment, or one of the four that a parity fragment keeps.
type IndexRequest struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	Shard  cluster.ShardID  `cbor:"Copy"`
	// Fragment selects among the indexes of a parity fragment.
	Fragment int `cbor:"Fragment"`
}

// IndexResponse accompanies an index.
type IndexResponse struct {
	// BadNeedles lists the needles that are known to be corrupt. Their extents may be wrong.
	BadNeedles []cluster.Sequence `cbor:"BadNeedles"`
	// Purged has the needles that are blank records. For parity it covers the whole stripe.
	Purged metadata.NeedleSet `cbor:"Purged,omitzero"`
}

// RangeRequest names a range of a shard's record area. Bytes past the end of the area read as zeros.
type RangeRequest struct {
	Volume   cluster.VolumeID     `cbor:"Volume"`
	Shard    cluster.ShardID      `cbor:"Copy"`
	Offset   int64                `cbor:"Offset"`
	Length   int                  `cbor:"Length"`
	Priority metadata.JobPriority `cbor:"Priority"`
	// IsDecodeInput accepts parity that fails its block checksum. The decoded needles are verified instead, so
	// that a bad byte costs only the needle at its offset.
	IsDecodeInput bool `cbor:"IsDecodeInput"`
	// IsShared announces an equal request from another store, so that one disk read may serve both.
	IsShared bool `cbor:"IsShared,omitempty"`
}

// RangeResponse accompanies a range.
type RangeResponse struct {
	// Checksum is the CRC32C of parity, which the caller has no other means to verify.
	Checksum uint32 `cbor:"Checksum"`
	// Purged is the shard's state after the read. HasIntent means that the range may be ahead of it.
	Purged    metadata.PurgeSummary `cbor:"Purged,omitzero"`
	HasIntent bool                  `cbor:"HasIntent,omitempty"`
}

// HeadersRequest names records of a shard by their ascending offsets in its record area.
type HeadersRequest struct {
	Volume   cluster.VolumeID     `cbor:"Volume"`
	Shard    cluster.ShardID      `cbor:"Copy"`
	Offsets  []int64              `cbor:"Offsets"`
	Priority metadata.JobPriority `cbor:"Priority"`
}

// RescanRequest has the directory's salt of a volume.
type RescanRequest struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	Salt   uint32           `cbor:"Salt"`
}

// LocalStore serves the same calls within the process.
type LocalStore interface {
	ListShards(context.Context, cluster.VolumeID) ([]metadata.ShardReport, buffer.Ref, error)
	RescanShards(context.Context, RescanRequest) (protocol.Empty, buffer.Ref, error)
	ReadIndex(context.Context, IndexRequest) (IndexResponse, buffer.Ref, error)
	ReadShard(context.Context, RangeRequest) (RangeResponse, buffer.Ref, error)
	ReadShardHeaders(context.Context, HeadersRequest) (protocol.Empty, buffer.Ref, error)
}

// Distance orders holders by the cost of reading from them.
type Distance int

// The distances.
const (
	SameStore Distance = iota
	SameSite
	OtherSite
)

func (d Distance) String() string { return [...]string{"same_store", "same_site", "other_site"}[d] }

// holder is a store that may have shards of the volume.
type holder struct {
	options  *Options
	endpoint cluster.Endpoint
	distance Distance
	// failure is the error of the last call, if the holder did not answer it. Further calls fail at once, so that
	// a stalled holder costs one timeout.
	failure atomic.Pointer[error]
	shards  lazy[[]metadata.ShardReport]
	// linkBytes have been received across the link.
	linkBytes atomic.Int64
}

func (h *holder) listShards(ctx context.Context) ([]metadata.ShardReport, error) {
	return h.shards.get(func() ([]metadata.ShardReport, error) {
		// This call does not wait for the disk.
		shards, _, err := callHolder(ctx, h, h.options.Timeout/5, ListShards, h.options.Local.ListShards, h.options.Volume)
		if !slices.ContainsFunc(shards, func(shard metadata.ShardReport) bool { return shard.Damaged && shard.Info.Salt != h.options.Salt }) {
			return shards, err
		}
		_, _, _ = callHolder(ctx, h, h.options.Timeout, RescanShards, h.options.Local.RescanShards, RescanRequest{Volume: h.options.Volume, Salt: h.options.Salt})
		h.failure.Store(nil) // after a timeout, or the refusal by cluster version 5, the needles of the first scan are still there
		shards, _, err = callHolder(ctx, h, h.options.Timeout/5, ListShards, h.options.Local.ListShards, h.options.Volume)
		return shards, err
	})
}

func callHolder[Request, Response any](
	ctx context.Context, h *holder, timeout time.Duration, method protocol.Method[Request, Response],
	callLocal func(context.Context, Request) (Response, buffer.Ref, error), request Request,
) (response Response, payload buffer.Ref, err error) {
	if failure := h.failure.Load(); failure != nil {
		return response, payload, *failure
	}
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if h.distance == SameStore {
		response, payload, err = callDetached(callCtx, callLocal, request)
	} else {
		response, payload, err = rpc.CallPayload(callCtx, h.options.Client, h.endpoint, method, request)
	}
	if ctx.Err() == nil && isTransient(err) {
		failure := fmt.Errorf("store %s does not answer: %w", h.endpoint.Address, err)
		h.failure.Store(&failure)
	}
	return response, payload, err
}

// callDetached returns when ctx ends even if call is blocked on a hung disk.
func callDetached[Request, Response any](
	ctx context.Context, call func(context.Context, Request) (Response, buffer.Ref, error), request Request,
) (Response, buffer.Ref, error) {
	type outcome struct {
		response Response
		payload  buffer.Ref
		err      error
	}
	done := make(chan outcome, 1)
	go func() {
		var result outcome
		defer func() { done <- result }()
		defer panics.Recover("job", &result.err)
		result.response, result.payload, result.err = call(ctx, request)
	}()
	select {
	case result := <-done:
		return result.response, result.payload, result.err
	case <-ctx.Done():
		var none Response
		return none, buffer.Ref{}, context.Cause(ctx) // the garbage collector takes a late payload
	}
}

// isTransient tells a failure to get an answer from the answer that a shard is corrupt or gone.
func isTransient(err error) bool {
	code := errcode.GetCode(err)
	return code != errcode.OK && code != errcode.Corrupt && code != errcode.NotHeld
}
