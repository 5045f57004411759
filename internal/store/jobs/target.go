package jobs

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// serveBuild builds one shard. The store admits a shard ID once per process, and the request names the process, so
// a repeated or late request builds nothing.
func (r *Runner) serveBuild(ctx context.Context, request BuildRequest) (metadata.ShardReport, error) {
	disk := r.store.FindDisk(request.Disk)
	if process := r.store.GetNode().Process; request.Process != process || disk == nil {
		return metadata.ShardReport{}, errcode.Errorf(errcode.Conflict, "copy %s is for disk %s of process %s, but this is process %s",
			request.Info.Shard, request.Disk, request.Process, process)
	}
	indexes := make([]*index.Index, len(request.Indexes))
	for position, encoded := range request.Indexes {
		var err error
		if indexes[position], err = index.Parse(encoded); err != nil {
			return metadata.ShardReport{}, errcode.Errorf(errcode.Invalid, "index %d of copy %s: %v", position, request.Info.Shard, err)
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var doneBytes atomic.Int64
	go func() { cancel(r.reportProgress(ctx, request, &doneBytes)) }()

	areaBytes := getAreaBytes(indexes)
	pacer := disk.NewPacer(request.Priority, func(byteCount int) { doneBytes.Add(int64(byteCount)) })
	build, err := r.store.BeginBuild(ctx, request.Disk, request.Info, areaBytes, pacer)
	if err != nil {
		return metadata.ShardReport{}, err
	}
	defer func() { _ = build.Abort() }() // if this fails, the next mount removes the file
	build.SetIndexes(indexes...)
	build.SetPurged(request.Purged.ToBitmap())
	if err := r.receiveArea(ctx, request, areaBytes, build); err != nil {
		return metadata.ShardReport{}, err
	}
	// ctx may be cancelled only some time after the job has failed. Commit records and returns an error of Finish.
	if build.Finish() == nil {
		if err := r.sendReport(ctx, request, doneBytes.Load()); err != nil {
			return metadata.ShardReport{}, err
		}
	}
	built, err := build.Commit()
	if err != nil {
		return metadata.ShardReport{}, err
	}
	return built.GetReport(), nil
}

// receiveArea pulls the record area into destination. It goes on pulling while a write waits for the disk.
func (r *Runner) receiveArea(ctx context.Context, request BuildRequest, areaBytes int64, destination io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	received := make(chan buffer.Ref, outputDepth)
	go func() {
		defer close(received)
		for offset := int64(0); offset < areaBytes && ctx.Err() == nil; {
			data, err := r.pullPiece(ctx, request, offset)
			if err != nil {
				cancel(err)
				return
			}
			offset += int64(len(data.Bytes))
			received <- data
		}
	}()
	for data := range received {
		if ctx.Err() == nil {
			count, err := destination.Write(data.Bytes)
			r.metrics.writtenBytes.Add(float64(count))
			if err != nil {
				cancel(err)
			}
		}
		data.Release()
	}
	return context.Cause(ctx)
}

func (r *Runner) pullPiece(ctx context.Context, build BuildRequest, offset int64) (data buffer.Ref, err error) {
	request := pullRequest{Job: build.Job, Shard: build.Info.Shard, Offset: offset}
	var response pullResponse
	if build.Coordinator == r.endpoint {
		response, data, err = r.servePull(ctx, request)
	} else {
		response, data, err = rpc.CallPayload(ctx, r.client, build.Coordinator, pullOutput, request)
	}
	if err == nil && (len(data.Bytes) == 0 || build.Info.Form == cluster.ParityFragment && needle.UpdateChecksum(0, data.Bytes) != response.Checksum) {
		data.Release()
		return buffer.Ref{}, fmt.Errorf("%d bytes at offset %d of copy %s were damaged in transit", len(data.Bytes), offset, request.Shard)
	}
	return data, err
}

func (r *Runner) getReportInterval() time.Duration {
	return min(protocol.HeartbeatInterval, r.stallTimeout/10)
}

// reportProgress returns when ctx ends, the job has ended, or the coordinator has been silent for too long. A
// paused coordinator keeps its connections open, so a disconnect alone would not free the reserved space.
func (r *Runner) reportProgress(ctx context.Context, request BuildRequest, doneBytes *atomic.Int64) error {
	for {
		wakeup.Sleep(ctx, r.getReportInterval())
		if err := r.sendReport(ctx, request, doneBytes.Load()); err != nil {
			return err
		}
	}
}

func (r *Runner) sendReport(ctx context.Context, request BuildRequest, doneBytes int64) error {
	ctx, cancel := context.WithTimeout(ctx, r.stallTimeout)
	defer cancel()
	if _, err := rpc.Call(ctx, r.client, request.Coordinator, reportBuild, buildProgress{Job: request.Job, Shard: request.Info.Shard, DoneBytes: doneBytes}); err != nil {
		return fmt.Errorf("coordinator of job %s is gone: %w", request.Job, err)
	}
	return nil
}
