package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/quota"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// Disk is one locked data directory. Each disk has its own goroutines and limits, so a hung one delays no other.
type Disk struct {
	ID        cluster.DiskID
	Path      string
	IsFlash   bool
	FS        vfs.FS
	Scheduler *iosched.Scheduler

	store  *Store
	logger *slog.Logger
	lock   io.Closer
	files  *volume.Disk
	// mounted is closed once every shard that the disk held at start is in shards or unreadable.
	mounted chan struct{}
	// released is closed when the store stops using the disk. taskMutex is read-locked by each task that still does.
	released  chan struct{}
	taskMutex sync.RWMutex
	// lastOpenedAt is the clock.Instant at which the disk, or its latest shard, was opened.
	lastOpenedAt atomic.Int64
	// readLatencySum and appendedBytes are those of protocol.DiskReport.
	readLatencySum, appendedBytes atomic.Int64
	imageReads                    imageReadCounts
	// isClone is set while another disk has the same ID. claimedID is that ID, if this store had to derive another.
	isClone   atomic.Bool
	claimedID cluster.DiskID
	// unverifiedEnd is the volume ID below which the shards that the mount opens are unverified.
	unverifiedEnd cluster.VolumeID
	// auditPermit bounds the goroutines that audits leave on a hung disk.
	auditPermit chan struct{}

	health                       diskHealth
	buildHealth                  diskHealth
	space                        diskSpace
	monitorWakeup                wakeup.Signal
	reporter                     reporter
	attemptsAdded, tornTailAdded wakeup.Signal
	removalPermits               removalPermits
	tombstones                   tombstoneSaver
	purgeReserve                 purgeReserve
	flashCache                   flashCache
	inflow                       flashInflow

	pendingReads, openVolumes, pendingAppendBytes quota.Quota
	// replyMemory holds other nodes' reads from their wait for the disk until they have been sent.
	replyMemory memory.SizeClasses

	// mutex is never held during I/O.
	mutex  sync.Mutex
	shards map[volume.Name]*Shard
	// appendableShards includes every element of shards that is open.
	appendableShards map[volume.Name]*Shard
	// appenders has those that may request a seal.
	appenders map[*appender]*Shard
	// unreadable has the error of each shard whose files exist but did not open.
	unreadable map[volume.Name]error
	// partialShards has the partial data files that the mount could not remove. They may hold deleted bytes.
	partialShards []volume.Name
	// mountMutex orders the replacement of a reopened shard with its unmounting. It is never held during I/O.
	mountMutex sync.Mutex
}

func (s *Store) openDisk(fileSystem vfs.FS, path string) (*Disk, error) {
	locked, err := lockDisk(fileSystem, path, s.directory.Client.GetIdentity(), s.registry.checkMounted)
	if err != nil {
		return nil, err
	}
	logger := s.logger.With("disk", path)
	d := &Disk{
		ID: locked.id, Path: path, FS: fileSystem, Scheduler: iosched.New(s.config.Background, s.getCPULoad),
		store: s, logger: logger, lock: locked.lock, auditPermit: make(chan struct{}, 1),
		mounted: make(chan struct{}), released: make(chan struct{}), monitorWakeup: wakeup.NewSignal(),
		attemptsAdded: wakeup.NewSignal(), tornTailAdded: wakeup.NewSignal(),
		shards: map[volume.Name]*Shard{}, appendableShards: map[volume.Name]*Shard{}, unreadable: map[volume.Name]error{}, appenders: map[*appender]*Shard{},
	}
	d.files, d.unverifiedEnd = d.newVolumeDisk(), loadUnverifiedEnd(fileSystem, path, s.directory.Client.GetIdentity())
	d.reporter = reporter{disk: d, wakeup: wakeup.NewSignal(), changed: map[*Shard]struct{}{}}
	d.initializeFlashCache()
	d.pendingReads.Limit = int64(s.config.MaxPendingReads)
	d.replyMemory = s.memory.AddSizeClasses(memory.Options{Name: "reply_memory", Limit: int64(s.config.MaxPendingReadBytes), Reserve: memory.MaxSegmentBytes})
	d.openVolumes.Limit, d.pendingAppendBytes.Limit = int64(s.config.MaxOpenVolumes), int64(s.config.MaxPendingAppendBytes)
	if locked.isRelabeled {
		logger.Warn("disk has no intact identity file, so it reports its copies under a new ID", "id", d.ID)
	}
	if locked.writeError != nil {
		logger.Warn("cannot write to the disk, which still serves reads", "error", locked.writeError)
		d.recordWriteError(locked.writeError)
	}
	s.registry.recordDisk(path)
	d.refreshSpace()
	d.lastOpenedAt.Store(int64(d.store.clock.Now()))
	return d, nil
}

func (d *Disk) runLoops(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { d.monitorDisk(ctx) })
	d.loadTombstones()
	if d.mountShards(ctx) != nil {
		return
	}
	loops.Go(func() { d.tombstones.saveChanges(ctx) })
	loops.Go(func() { d.reporter.sendReports(ctx) })
	loops.Go(func() { d.retryUnreadFiles(ctx) })
	loops.Go(func() { d.runAttemptReports(ctx) })
	loops.Go(func() { d.purgeTornTails(ctx) })
	loops.Go(func() { d.runFlashCache(ctx) })
	d.queueRecoveredGaps(ctx)
}

func (d *Disk) closeFiles() error {
	var errs []error
	for _, shard := range d.ListShards() {
		errs = append(errs, shard.Close())
	}
	if d.tombstones.file != nil {
		d.tombstones.file.Close()
	}
	d.flashCache.Close()
	return errors.Join(append(errs, d.lock.Close())...)
}

// AwaitMount returns once the store has opened every shard on the disk.
func (d *Disk) AwaitMount(ctx context.Context) error {
	select {
	case <-d.mounted:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("disk %s is not mounted yet: %w", d.Path, context.Cause(ctx))
	}
}

func (d *Disk) isMounted() bool { return isClosed(d.mounted) }

// ListShards returns the mounted shards in no particular order.
func (d *Disk) ListShards() []*Shard {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Values(d.shards))
}

func (d *Disk) findShard(name volume.Name) *Shard {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.shards[name]
}

func (d *Disk) isUnreadable(name volume.Name) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, isUnreadable := d.unreadable[name]
	return isUnreadable
}

// checkWritable returns the reason, other than space, for which the disk takes no writes.
func (d *Disk) checkWritable() error {
	switch {
	case d.isReleased():
		return errcode.Errorf(errcode.Unavailable, "disk %s was removed", d.Path)
	case d.isClone.Load():
		return errcode.Errorf(errcode.Conflict, "disk %s has ID %s, which another disk has too", d.Path, cmp.Or(d.claimedID, d.ID))
	case d.health.isFailed(d.store.clock.Now()):
		return errcode.Errorf(errcode.Unavailable, "disk %s has failed", d.Path)
	}
	return nil
}

// trackWrite runs a foreground write and records its error.
func (d *Disk) trackWrite(write func() error) error {
	defer d.Scheduler.BeginWrite().End()
	err := d.trackPending(write)
	d.recordWriteError(err)
	return err
}

// measureSync runs a write that ends with one sync, and records its latency or its error.
func (d *Disk) measureSync(write func() error) error {
	startedAt := d.store.clock.Now()
	err := d.trackPending(write)
	if err != nil {
		d.recordWriteError(err)
		return err
	}
	now := d.store.clock.Now()
	latency := now.Sub(startedAt)
	d.health.recordSync(latency, now)
	d.store.metrics.syncSeconds.Observe(latency.Seconds())
	if latency > suspectLatency {
		d.monitorWakeup.Notify() // if the disk now goes idle, a probe must soon confirm or replace this sample
	}
	return nil
}

// trackPending makes the age of operation visible in heartbeats while it runs.
func (d *Disk) trackPending(operation func() error) error {
	defer d.health.endOperation(d.health.beginOperation(d.store.clock.Now()))
	return operation()
}

// RecordError takes any error of an operation on the disk. If it is an I/O error, the disk is probed at once,
// and fails if the probes do.
func (d *Disk) RecordError(err error) {
	if isDiskFault(err) {
		d.store.metrics.diskErrors.Inc()
		d.requestProbe()
	}
}

func (d *Disk) recordWriteError(err error) {
	d.RecordError(err)
	if isOutOfSpace(err) {
		d.space.limitBytes.Store(0) // until the next refresh
		d.space.refusesWrites.Store(true)
	} else if isDiskFault(err) && d.health.recordWriteError(d.store.clock.Now()) {
		d.logger.Error("disk has failed and takes no more writes", "error", err)
	}
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isResourceShortage recognizes the errors that say nothing about the disk or its files.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

func isDiskFault(err error) bool {
	_, isFileError := errors.AsType[*fs.PathError](err)
	return isFileError && !isOutOfSpace(err) && !isResourceShortage(err) && !errors.Is(err, fs.ErrClosed)
}

// addErrorCode gives an error of the storage engine the code that callers act on.
func addErrorCode(err error) error {
	switch {
	case isOutOfSpace(err):
		return errcode.Errorf(errcode.NoSpace, "%v", err)
	case errors.Is(err, volume.ErrCorrupt):
		return errcode.Errorf(errcode.Corrupt, "%v", err)
	}
	return err
}

// getReport performs no I/O.
func (d *Disk) getReport() protocol.DiskReport {
	now := d.store.clock.Now()
	return protocol.DiskReport{
		Disk: d.ID, Path: d.Path, IsFlash: d.IsFlash, ClaimedID: d.claimedID,
		CapacityBytes: d.space.capacityBytes.Load(), FreeBytes: max(d.space.getFreeBytes(), 0),
		ReserveBytes: min(d.space.getAvailableBytes(), d.space.reserveBytes.Load()), BuildBytes: d.space.buildBytes.Load(),
		Failed: d.health.isFailed(now), SyncLatency: d.health.getSyncLatency(), Problem: d.describeProblem(),
		OldestPending: d.health.getOldestPending(now), IsIdle: d.Scheduler.IsIdle(), ReadLatencySum: time.Duration(d.readLatencySum.Load()),
		AppendedBytes: d.appendedBytes.Load(), OpenBytes: d.sumOpenBytes(), ImageReadCounts: d.imageReads.getCounts(now),
	}
}
