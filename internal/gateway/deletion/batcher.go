package deletion

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/snapshotguard"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// commitTimeout outlasts the election of a directory leader.
	commitTimeout = 5 * time.Second
	// unprobedCommitTimeout refuses a delete within 2 s of a cut while no node of the other site answers the probes.
	unprobedCommitTimeout = time.Second
	// retryDelay follows a call that was refused.
	retryDelay = 100 * time.Millisecond
	// orphanDelay is how long orphans accumulate, and the delay before a retry.
	orphanDelay = time.Second
	// orphanSaveTimeout bounds the delay of an upload.
	orphanSaveTimeout = time.Second
	// flushTimeout bounds the delay of a shutdown.
	flushTimeout = 2 * time.Second
	// maxLowPriorityNeedles bounds the needles of batch traffic that are queued or in a call.
	maxLowPriorityNeedles = 4096
)

var errQueueFull = &errcode.Error{Code: errcode.Overloaded, Message: "too many deletes are waiting"}

// Batcher commits tombstones in both sites.
type Batcher struct {
	// Node is the gateway's own. It is set before Run.
	Node cluster.Node
	// WriterHistory is set before Run, unless the process has no writer.
	WriterHistory WriterHistory
	// Resumption is set with WriterHistory.
	Resumption *snapshotguard.Guard
	// LogCopyLinks, unless nil, records links for a restore. It is set before Run.
	LogCopyLinks func([]metadata.CopyLink)

	directory          *rpc.DirectoryClient
	link               *remotesite.Monitor
	logger             *slog.Logger
	ordinary           callQueue
	lowPriority        callQueue
	orphansQueued      wakeup.Signal
	linksDeferred      wakeup.Signal
	lowPriorityNeedles *semaphore.Weighted
	// file is nil without LoadOrphans. orphansChanged wakes its writer.
	file           *orphanFile
	orphansChanged wakeup.Signal
	// isCommitStalled is set from a wait that outlasts orphanSaveTimeout until the next commit.
	isCommitStalled atomic.Bool
	// isRolledBack ends all discards, and rollbackDetected follows it.
	isRolledBack     atomic.Bool
	rollbackDetected wakeup.Signal

	mutex   sync.Mutex
	orphans []cluster.NeedleKey
	// copyLinks has those of loadCopyLinks, until they are committed.
	copyLinks         []metadata.CopyLink
	deferred          []deferredLinks
	deferredLinkCount int
	// savedCount of the orphans are at the start of the file.
	savedCount int
	// nextSync is closed once the other orphans are durable. It stays open if their write fails.
	nextSync chan struct{}
}

// NewBatcher returns a batcher that calls the gateway's own directory.
func NewBatcher(directory *rpc.DirectoryClient, link *remotesite.Monitor, logger *slog.Logger) *Batcher {
	return &Batcher{
		directory: directory, link: link, logger: logger, nextSync: make(chan struct{}), rollbackDetected: wakeup.NewSignal(),
		ordinary: callQueue{signal: wakeup.NewSignal()}, lowPriority: callQueue{signal: wakeup.NewSignal(), isLowPriority: true},
		orphansQueued: wakeup.NewSignal(), orphansChanged: wakeup.NewSignal(), linksDeferred: wakeup.NewSignal(),
		lowPriorityNeedles: semaphore.NewWeighted(maxLowPriorityNeedles),
	}
}

// CommitDiscards returns nil once both directories have committed the tombstones, as one record. After an error
// the outcome is unknown. errcode.Overloaded means that deletes are throttled.
func (b *Batcher) CommitDiscards(ctx context.Context, needles ...cluster.NeedleKey) error {
	return b.joinBatch(ctx, needles)
}

// DeleteRequestedNeedles is CommitDiscards for a client's delete, which does not depend on the process's memory.
// request enters the delete history.
func (b *Batcher) DeleteRequestedNeedles(ctx context.Context, request metadata.DeleteRequest, needles ...cluster.NeedleKey) error {
	defer requesttrace.RecordStage(ctx, time.Now(), func() string { return "commit of tombstones in both directories" })
	if requesttrace.IsBatch(ctx) {
		waitCtx, cancel := context.WithTimeout(ctx, commitTimeout)
		defer cancel()
		needleCount := int64(min(len(needles), maxLowPriorityNeedles))
		if b.lowPriorityNeedles.Acquire(waitCtx, needleCount) != nil { // a link cut ends the holders
			return errQueueFull
		}
		defer b.lowPriorityNeedles.Release(needleCount)
	}
	return b.joinBatch(ctx, needles, request)
}

func (b *Batcher) joinBatch(ctx context.Context, needles []cluster.NeedleKey, requests ...metadata.DeleteRequest) error {
	outage := b.link.WatchLink()
	if err := b.link.GetOutage(); errors.Is(err, remotesite.ErrNoPeers) { // a delete needs only the directories
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, unprobedCommitTimeout, err)
		defer cancel()
		outage = nil
	} else if err != nil {
		return err
	}
	joined := b.getQueue(requesttrace.IsBatch(ctx)).addNeedles(needles, requests...)
	if joined == nil {
		return errQueueFull
	}
	select {
	case <-joined.done:
		return joined.err
	case <-outage:
		return remotesite.ErrLinkDown
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// DiscardNeedles deletes, in the background, needles for which no ID was issued. If the queue is full or the
// machine is lost they keep their space, and nothing else is lost.
func (b *Batcher) DiscardNeedles(needles ...cluster.NeedleKey) { b.queueOrphans(needles) }

// DiscardNeedlesDurably also waits, for at most orphanSaveTimeout, until the tombstones are committed. While the
// directories commit nothing it waits only for the orphan file, which survives a power loss but not the machine's loss.
func (b *Batcher) DiscardNeedlesDurably(ctx context.Context, needles ...cluster.NeedleKey) (isCommitted bool) {
	synced := b.queueOrphans(needles)
	ctx, cancel := context.WithTimeout(ctx, orphanSaveTimeout)
	defer cancel()
	if b.tryCommit(func() error { return b.CommitDiscards(ctx, needles...) }) {
		return true
	}
	select {
	case <-synced:
	case <-ctx.Done():
	}
	return false
}

// tryCommit skips commit after a timeout, so that an outage of the directories does not delay each upload.
func (b *Batcher) tryCommit(commit func() error) (isCommitted bool) {
	if b.isCommitStalled.Load() {
		return false
	}
	err := commit()
	if errors.Is(err, context.DeadlineExceeded) {
		b.isCommitStalled.Store(true)
	}
	return err == nil
}

// queueOrphans returns nil if the queue is full.
func (b *Batcher) queueOrphans(needles []cluster.NeedleKey) (synced <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.orphans)+len(needles) > protocol.MaxDeleteBatch {
		b.logger.Warn("orphan queue is full; needles keep their space", "needle_count", len(needles))
		return nil
	}
	b.orphans = append(b.orphans, needles...)
	b.orphansQueued.Notify()
	b.orphansChanged.Notify()
	return b.nextSync
}

// ListOrphans returns the needles whose discard is queued.
func (b *Batcher) ListOrphans() []cluster.NeedleKey {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.orphans)
}

// ListOrphanVolumes serves protocol.ListOrphanVolumes.
func (b *Batcher) ListOrphanVolumes(context.Context, protocol.Empty) (protocol.VolumeIDList, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var volumes []cluster.VolumeID
	for _, orphan := range b.orphans {
		volumes = append(volumes, orphan.Volume)
	}
	for _, link := range b.copyLinks {
		volumes = append(volumes, link.Object.Volume)
	}
	slices.Sort(volumes)
	return protocol.VolumeIDList{Volumes: slices.Compact(volumes)}, nil
}

// Run sends batches until ctx ends, and then the remaining orphans.
func (b *Batcher) Run(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	senders.Go(func() { b.sendBatches(ctx, &b.ordinary) })
	senders.Go(func() { b.sendBatches(ctx, &b.lowPriority) })
	senders.Go(func() { b.runDeferredLinks(ctx) })
	if b.file != nil {
		senders.Go(func() { b.mirrorOrphans(ctx) })
		senders.Go(func() { b.commitLoadedLinks(ctx) })
	}
	for ctx.Err() == nil {
		b.orphansQueued.WaitIndefinitely(ctx)
		wakeup.Sleep(ctx, orphanDelay)
		b.sendOrphans(ctx)
	}
	flushCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushTimeout)
	defer cancel()
	b.sendOrphans(flushCtx)
}

func (b *Batcher) sendBatches(ctx context.Context, queue *callQueue) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, minCallInterval) {
		queue.signal.WaitIndefinitely(ctx)
		now := time.Now()
		if sent := queue.takeBatch(now); sent != nil {
			calls.Go(func() {
				request := protocol.DeleteNeedlesRequest{Needles: sent.needles, Requests: sent.requests, Discards: sent.discards, IsLowPriority: queue.isLowPriority}
				if len(sent.requests) > 0 {
					request.Gateway, request.Process = b.Node.Name, b.Node.Process
				}
				sent.err = b.commitTombstones(ctx, request, len(sent.discards) > 0)
				queue.pacer.endCall(now)
				close(sent.done)
			})
		}
	}
}

func (b *Batcher) getQueue(isLowPriority bool) *callQueue {
	if isLowPriority {
		return &b.lowPriority
	}
	return &b.ordinary
}

func (b *Batcher) sendOrphans(ctx context.Context) {
	b.mutex.Lock()
	orphans := slices.Clone(b.orphans[:min(len(b.orphans), protocol.MaxDeleteVolumes)])
	if len(orphans) < len(b.orphans) {
		b.orphansQueued.Notify()
	}
	b.mutex.Unlock()
	if len(orphans) == 0 {
		return
	}
	if b.link.IsLinkDown() || b.commitTombstones(ctx, protocol.DeleteNeedlesRequest{Needles: orphans, Discards: orphans}, true) != nil {
		b.orphansQueued.Notify()
		return
	}
	b.mutex.Lock()
	b.orphans, b.savedCount = slices.Delete(b.orphans, 0, len(orphans)), 0
	b.mutex.Unlock()
	b.orphansChanged.Notify()
}

func (b *Batcher) commitTombstones(ctx context.Context, request protocol.DeleteNeedlesRequest, isDiscard bool) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for {
		response, err := b.callDirectory(ctx, request, isDiscard)
		if b.getQueue(request.IsLowPriority).pacer.recordAnswer(response, err, time.Now()); err == nil {
			b.isCommitStalled.Store(false)
		}
		// While the other site's nodes answer, its directory is probably only electing a leader.
		if errcode.GetCode(err) != errcode.LinkDown || b.link.CheckLink() != nil {
			return err
		}
		if wakeup.Sleep(ctx, retryDelay); ctx.Err() != nil {
			return err
		}
	}
}
