package jobs

import (
	"context"
	"sync/atomic"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/source"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// outputDepth windows wait for a target, which is as much as it writes at once.
const outputDepth = iosched.MaxRequestBytes / source.WindowBytes

// output is the coordinator's end of one target.
type output struct {
	info      cluster.ShardInfo
	areaBytes int64
	pieces    chan piece
	// doneBytes is the target's last report. It ends at twice areaBytes.
	doneBytes atomic.Int64
}

// piece is a range of an output's record area.
type piece struct {
	offset int64
	data   buffer.Ref
}

// send queues the part of data that lies within the output's area, and blocks while the target is behind.
func (o *output) send(ctx context.Context, offset int64, data buffer.Ref) error {
	if offset >= o.areaBytes {
		return nil
	}
	data = data.Retain().Slice(0, int(min(int64(len(data.Bytes)), o.areaBytes-offset)))
	select {
	case o.pieces <- piece{offset, data}:
		return nil
	case <-ctx.Done():
		data.Release()
		return context.Cause(ctx)
	}
}

// findOutput returns a running job's output and a channel that closes when the job ends.
func (r *Runner) findOutput(job cluster.JobID, shardID cluster.ShardID) (*output, <-chan struct{}, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if running := r.jobs[job]; running != nil {
		for _, candidate := range running.outputs {
			if candidate.info.Shard == shardID {
				return candidate, running.ended, nil
			}
		}
	}
	return nil, nil, errcode.Errorf(errcode.Conflict, "job %s is not building copy %s", job, shardID)
}

func (r *Runner) servePull(ctx context.Context, request pullRequest) (response pullResponse, _ buffer.Ref, _ error) {
	from, ended, err := r.findOutput(request.Job, request.Shard)
	if err != nil {
		return response, buffer.Ref{}, err
	}
	select {
	case next := <-from.pieces:
		if next.offset != request.Offset {
			next.data.Release()
			return response, buffer.Ref{}, errcode.Errorf(errcode.Conflict, "copy %s pulled offset %d, expected %d", request.Shard, request.Offset, next.offset)
		}
		if from.info.Form == cluster.ParityFragment {
			response.Checksum = needle.UpdateChecksum(0, next.data.Bytes)
		}
		return response, next.data, nil
	case <-ended:
		return response, buffer.Ref{}, errcode.Errorf(errcode.Conflict, "job %s has ended", request.Job)
	case <-ctx.Done():
		return response, buffer.Ref{}, context.Cause(ctx)
	}
}

func (r *Runner) serveBuildReport(_ context.Context, report buildProgress) (protocol.Empty, error) {
	from, _, err := r.findOutput(report.Job, report.Shard)
	if err == nil {
		from.doneBytes.Store(report.DoneBytes)
	}
	return protocol.Empty{}, err
}
