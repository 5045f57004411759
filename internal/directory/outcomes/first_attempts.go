package outcomes

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	writerTimeout = 3 * time.Second
	// searchMargin covers uploadtoken.MaxLag, and the wait of a dated needle for its volume, which disorders the times in that.
	searchMargin = time.Minute
)

// FindFirstAttempts serves protocol.FindFirstAttempts.
func (r *Recorder) FindFirstAttempts(ctx context.Context, request protocol.FirstAttemptsRequest) (response protocol.FirstAttempts, err error) {
	if len(request.Queries) > protocol.MaxOutcomeBatch {
		return response, errcode.Errorf(errcode.Invalid, "request has %d queries, expected at most %d", len(request.Queries), protocol.MaxOutcomeBatch)
	}
	if _, err = r.State.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	}
	if response, err = r.decideFirstAttempts(ctx, request); err != nil { // the caller must see each failure, and would repeat errcode.Unavailable
		err = errcode.Errorf(errcode.Conflict, "%v", err)
	}
	return response, err
}

func (r *Recorder) decideFirstAttempts(ctx context.Context, request protocol.FirstAttemptsRequest) (response protocol.FirstAttempts, err error) {
	writer, isRunning := r.findRunningWriter(request.Writer)
	if isRunning {
		callCtx, cancel := context.WithTimeout(ctx, writerTimeout)
		defer cancel()
		if response, err = rpc.Call(callCtx, r.Client, writer.Endpoint, protocol.ListFirstAttempts, request); err != nil {
			return response, err
		}
	} else if response.IsWriterGone = true; request.IsWriterFenced {
		response.Results = make([]protocol.FirstAttempt, len(request.Queries))
	}
	if len(response.Results) != len(request.Queries) {
		return response, nil
	}
	search := attemptSearch{results: response.Results, indexesByKey: map[protocol.RegisterKey][]int{}, startUnixMilli: math.MaxInt64}
	for index, query := range request.Queries {
		if result := &response.Results[index]; !result.IsComplete {
			result.IsComplete = true
			search.indexesByKey[query.Key] = append(search.indexesByKey[query.Key], index)
			search.startUnixMilli = min(search.startUnixMilli, query.FirstUnixMilli-searchMargin.Milliseconds())
			search.endUnixMilli = max(search.endUnixMilli, query.FirstUnixMilli+(uploadtoken.MaxDuration+searchMargin).Milliseconds())
		}
	}
	if len(search.indexesByKey) == 0 {
		return response, nil
	}
	return response, r.searchWriterVolumes(ctx, request.Writer, isRunning, search)
}

func (r *Recorder) findRunningWriter(process cluster.ProcessID) (writer cluster.Node, isRunning bool) {
	r.State.ReadTopology(func(topology *replicated.Topology) {
		for _, node := range topology.Nodes {
			if node.Node.Process == process {
				writer, isRunning = node.Node, true
			}
		}
	})
	ownVolume := cluster.NewVolumeID(r.State.GetMeta().Incarnation, 0)
	return writer, isRunning && !r.HasWriterExited(cluster.Volume{ID: ownVolume, WriterNode: writer.Name, WriterProcess: process})
}

// attemptSearch adds the needles with its keys, whose upload times are within its bounds, to the results.
type attemptSearch struct {
	results []protocol.FirstAttempt
	// indexesByKey selects the queries that are searched for.
	indexesByKey                 map[protocol.RegisterKey][]int
	startUnixMilli, endUnixMilli int64
}

func (s attemptSearch) matchNeedle(header needle.Header, attributes needle.Attributes) {
	key := attributes.FindValue(needle.AttributeFirstAttempt)
	if len(key) != len(protocol.RegisterKey{}) {
		return
	}
	for _, index := range s.indexesByKey[protocol.RegisterKey(key)] {
		s.results[index].UnsignedIDs = append(s.results[index].UnsignedIDs, objectid.FromHeader(header).FormatUnsigned())
	}
}

func (r *Recorder) searchWriterVolumes(ctx context.Context, writer cluster.ProcessID, isRunning bool, search attemptSearch) error {
	volumes, err := r.ListWriterVolumes(writer)
	for index := 0; err == nil && index < len(volumes); index++ {
		if err = r.searchVolume(ctx, volumes[index], isRunning, search); err != nil {
			err = fmt.Errorf("volume %s: %w", volumes[index], err)
		}
	}
	return err
}

func (r *Recorder) searchVolume(ctx context.Context, id cluster.VolumeID, isWriterRunning bool, search attemptSearch) error {
	volume, request, err := r.newOpenHeaderRequest(id)
	if err != nil || volume == nil || volume.IsSummary || volume.Empty || volume.IsExpired() {
		return err
	}
	// The leaders' clocks date the volumes, and a volume without a writer can be from any cluster version.
	switch {
	case volume.Volume.CreatedUnix > search.endUnixMilli/1000+clockMarginSeconds:
		return nil
	case volume.Sealed && r.State.GetMeta().CorrectBackdating(volume.SealedUnix) < search.startUnixMilli/1000-clockMarginSeconds:
		return nil
	case volume.IsLengthConfirmed() && volume.FinalLength == 0:
		return nil
	case !volume.Sealed && !isWriterRunning:
		return errcode.Errorf(errcode.Unavailable, "its writer is gone, and it is not sealed yet")
	}
	request.Holders = append(r.listLocalHolders(volume.Shards...), r.listRemoteHolders(ctx, volume)...)
	if request.Start, err = r.findSearchStart(ctx, request, max(volume.FinalLength, volume.MinLength, volume.SettledCount), search.startUnixMilli); err != nil {
		return err
	}
	for hasMore := true; hasMore; {
		response, err := r.readHeaders(ctx, request)
		if err != nil {
			return err
		}
		isPastEnd := len(response.Headers) > 0
		for index, header := range response.Headers {
			isPastEnd = isPastEnd && header.UploadUnixMilli > search.endUnixMilli
			search.matchNeedle(header, response.Attributes[index])
		}
		request.Start, hasMore = response.Next, response.More && !isPastEnd
	}
	return nil
}

// findSearchStart bisects the needles below end by their upload times. An erased needle has none, and counts as a late one.
func (r *Recorder) findSearchStart(ctx context.Context, request protocol.ReadHeadersRequest, end cluster.Sequence, startUnixMilli int64) (start cluster.Sequence, _ error) {
	for request.Limit, request.IncludesAttributes = 1, false; end-start > pageSize; {
		request.Start = start + (end-start)/2
		response, err := r.readHeaders(ctx, request)
		if err != nil {
			return 0, err
		}
		if len(response.Headers) > 0 && response.Headers[0].UploadUnixMilli < startUnixMilli {
			start = request.Start
		} else {
			end = request.Start
		}
	}
	return start, nil
}
