package deletion

import (
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

var errMemoryRollback = errcode.Errorf(errcode.Unavailable, "the process has resumed from a snapshot of its memory, and must be restarted")

// WriterHistory is what the process remembers of its appends.
type WriterHistory interface {
	// ListCounts returns the current counts. markVerified is called if the directory has no greater one.
	ListCounts() (counts []protocol.WriterCount, markVerified func())
}

// callDirectory calls CommitDiscards. isDiscard means that the process has chosen the needles itself. After a
// rollback of its memory they may be acknowledged, so the directory first compares the writer's counts with its records.
func (b *Batcher) callDirectory(ctx context.Context, request protocol.DeleteNeedlesRequest, isDiscard bool) (protocol.DeleteNeedlesResponse, error) {
	if !isDiscard || b.WriterHistory == nil {
		return rpc.CallDirectory(ctx, b.directory, protocol.DeleteNeedles, request)
	}
	if err := b.Resumption.CheckWithLeader(ctx); err != nil {
		return protocol.DeleteNeedlesResponse{}, err
	}
	if request = b.omitKeptNeedles(request); len(request.Needles) == 0 {
		return protocol.DeleteNeedlesResponse{}, nil
	}
	for !b.isRolledBack.Load() {
		counts, markVerified := b.WriterHistory.ListCounts()
		request.WriterCounts = counts
		response, err := rpc.CallDirectory(ctx, b.directory, protocol.DeleteNeedles, request)
		if err != nil {
			return response, err
		}
		if len(response.GreaterCounts) == 0 {
			markVerified()
			return response, nil
		}
		b.detectRollback(response.GreaterCounts)
	}
	return protocol.DeleteNeedlesResponse{}, errMemoryRollback
}

// omitKeptNeedles leaves a kept needle in request.Needles only if a client has also asked for its delete.
func (b *Batcher) omitKeptNeedles(request protocol.DeleteNeedlesRequest) protocol.DeleteNeedlesRequest {
	discards := request.Discards
	request.Needles, request.Discards = slices.Clone(request.Needles), nil
	for _, key := range discards {
		if !b.Resumption.IsKept(key) {
			request.Discards = append(request.Discards, key)
		} else if index := slices.Index(request.Needles, key); index >= 0 {
			request.Needles = slices.Delete(request.Needles, index, index+1)
		}
	}
	return request
}

// detectRollback compares recorded with the current counts, because a later report may have overtaken the request.
func (b *Batcher) detectRollback(recorded []protocol.WriterCount) {
	counts, _ := b.WriterHistory.ListCounts()
	for _, count := range recorded {
		if slices.ContainsFunc(counts, count.ExceedsCount) && !b.isRolledBack.Swap(true) {
			b.logger.Error("the directory has appends of this process that its memory lacks; it discards no more needles", "volume", count.Volume)
			b.tryRemoveOrphanFile()
			b.rollbackDetected.Notify()
		}
	}
}

func (b *Batcher) tryRemoveOrphanFile() (isRemoved bool) {
	if b.file == nil {
		return true
	}
	err := b.file.removeFile()
	if err != nil {
		b.logger.Error("cannot remove the orphan file, which may name acknowledged needles; remove it before a restart", "error", err)
	}
	return err == nil
}

// WatchRollback returns an error once the process has to end because its memory was rolled back, and nil when ctx ends.
func (b *Batcher) WatchRollback(ctx context.Context) error {
	for b.rollbackDetected.WaitIndefinitely(ctx); ctx.Err() == nil; wakeup.Sleep(ctx, orphanFileBackoff) {
		if b.tryRemoveOrphanFile() {
			return errMemoryRollback
		}
	}
	return nil
}
