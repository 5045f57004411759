package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const typicalImageBytes = 150_000

// errDiskOverloaded is preallocated, so that refusing a read is cheap.
var errDiskOverloaded = errcode.Errorf(errcode.Overloaded, "disk has reached max_pending_reads")

// errDiskStalled is a fault and not a refusal, so that failing over from it needs no budget.
var errDiskStalled = errcode.Errorf(errcode.Overloaded, "disk has stalled")

// errReadAbandoned replaces the error or cause of a read's context, which would count as a failure of the needle.
var errReadAbandoned = errcode.Errorf(errcode.Overloaded, "the call ended while it waited for the disk")

// getAdmissionProbability returns the disk time that a cached byte of a read saves, relative to a byte of an image.
func getAdmissionProbability(length int) float64 {
	return (1 + iosched.SeekEquivalentBytes/float64(length)) / (1 + iosched.SeekEquivalentBytes/float64(typicalImageBytes))
}

func (s *Shard) readFromDisk(ctx context.Context, request protocol.ReadRequest) (buffer.Ref, error) {
	offset, err := s.LocateRange(request.Needle.Sequence, request.Offset, request.Length)
	if err != nil {
		return buffer.Ref{}, err
	}
	var headerBytes int
	isFirstRange := request.Offset <= needle.HeaderSize
	if isFirstRange { // the header has the upload time, and is in the same sector
		headerBytes = request.Offset
	}
	store := s.Disk.store
	startedAt := time.Now()
	if record := s.readFromFlashCache(ctx, request); len(record.Bytes) > 0 {
		if isFirstRange {
			s.recordDiskRead(record.Bytes, "flash_cache", time.Since(startedAt))
		}
		return record.Slice(request.Offset, request.Offset+request.Length), nil
	}
	data, err := s.readThroughQueue(ctx, offset-int64(headerBytes), headerBytes+request.Length, request.MaxWait)
	if err != nil {
		return data, err
	}
	latency := time.Since(startedAt)
	s.Disk.readLatencySum.Add(int64(latency))
	store.metrics.diskReads.Inc()
	store.metrics.cacheMisses.Inc()
	if isFirstRange {
		s.recordDiskRead(data.Bytes, s.Disk.getTierName(), latency)
		s.recordFlashCacheMiss(request)
	}
	return data.Slice(headerBytes, len(data.Bytes)), nil
}

// ReadForeground is ReadRange for a client's degraded read, within the disk's limits. It checks no lease.
func (s *Shard) ReadForeground(ctx context.Context, offset int64, length int, maxWait time.Duration) (buffer.Ref, error) {
	data, err := s.readThroughQueue(ctx, offset, length, maxWait)
	s.Disk.RecordError(err)
	return data, addErrorCode(err)
}

// LoadStripeIndexesForeground is LoadStripeIndexes within max_pending_reads, which bounds the calls that a hung disk blocks.
func (s *Shard) LoadStripeIndexesForeground() (volume.StripeIndexes, error) {
	if !s.Disk.pendingReads.TryAcquire(1) {
		return volume.StripeIndexes{}, errDiskOverloaded
	}
	defer s.Disk.pendingReads.Release(1)
	return s.LoadStripeIndexes()
}

// readThroughQueue reads a range of the record area, or refuses if too many reads are waiting or it would come too late.
// The caller has been charged for the memory.
func (s *Shard) readThroughQueue(ctx context.Context, offset int64, length int, maxWait time.Duration) (buffer.Ref, error) {
	d := s.Disk
	if !d.pendingReads.TryAcquire(1) {
		return buffer.Ref{}, errDiskOverloaded
	}
	defer d.pendingReads.Release(1)
	if latency := d.Scheduler.PredictLatency(length); maxWait > 0 && latency > maxWait {
		if d.Scheduler.IsStalled() {
			return buffer.Ref{}, errDiskStalled
		}
		return buffer.Ref{}, errcode.BusyError(latency)
	}
	defer d.health.endOperation(d.health.beginOperation(d.store.clock.Now()))
	bypassesCache := length > iosched.MaxImageBytes && rand.Float64() > getAdmissionProbability(length)
	data, err := s.ReadRangePaced(ctx, offset, length, d.paceForegroundRead, bypassesCache)
	if ctx.Err() != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))) {
		err = errReadAbandoned
	}
	return data, err
}

func (d *Disk) paceForegroundRead(ctx context.Context, _ iosched.Access, length int, read func(start, end int) error) error {
	return d.Scheduler.ReadForeground(ctx, length, read)
}
