package store

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const typicalImageBytes = 150_000

// errDiskOverloaded is preallocated, so that refusing a read is cheap.
var errDiskOverloaded = errcode.Errorf(errcode.Overloaded, "disk has reached max_pending_reads or max_pending_read_bytes")

// errDiskStalled is a fault and not a refusal, so that failing over from it needs no budget.
var errDiskStalled = errcode.Errorf(errcode.Overloaded, "disk has stalled")

// getAdmissionProbability returns the disk time that a cached byte of a read saves, relative to a byte of an image.
func getAdmissionProbability(length int) float64 {
	return (1 + iosched.SeekEquivalentBytes/float64(length)) / (1 + iosched.SeekEquivalentBytes/float64(typicalImageBytes))
}

func (c *Shard) readFromDisk(ctx context.Context, request protocol.ReadRequest) (buffer.Ref, error) {
	offset, err := c.LocateRange(request.Needle.Sequence, request.Offset, request.Length)
	if err != nil {
		return buffer.Ref{}, err
	}
	data, err := c.readThroughQueue(ctx, offset, request.Length, request.MaxWait)
	if err == nil {
		c.Disk.store.metrics.diskReads.Inc()
		c.Disk.store.metrics.cacheMisses.Inc()
	}
	return data, err
}

// ReadForeground is ReadRange for a client's degraded read, within the disk's limits. It checks no lease.
func (c *Shard) ReadForeground(ctx context.Context, offset int64, length int, maxWait time.Duration) (buffer.Ref, error) {
	data, err := c.readThroughQueue(ctx, offset, length, maxWait)
	c.Disk.RecordError(err)
	return data, addErrorCode(err)
}

// LoadStripeIndexesForeground is LoadStripeIndexes within max_pending_reads, which bounds the calls that a hung disk blocks.
func (c *Shard) LoadStripeIndexesForeground() (volume.StripeIndexes, error) {
	if !c.Disk.pendingReads.TryAcquire(1) {
		return volume.StripeIndexes{}, errDiskOverloaded
	}
	defer c.Disk.pendingReads.Release(1)
	return c.LoadStripeIndexes()
}

// readThroughQueue reads a range of the record area, or refuses if too many reads are waiting or it would come too late.
func (c *Shard) readThroughQueue(ctx context.Context, offset int64, length int, maxWait time.Duration) (buffer.Ref, error) {
	d := c.Disk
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
	if err := d.readMemory.acquireBytes(ctx, length, maxWait); err != nil {
		return buffer.Ref{}, err
	}
	defer d.readMemory.releaseBytes(length)
	defer d.health.endOperation(d.health.beginOperation(d.store.clock.Now()))
	bypassesCache := length > iosched.MaxImageBytes && rand.Float64() > getAdmissionProbability(length)
	return c.ReadRangePaced(ctx, offset, length, d.paceForegroundRead, bypassesCache)
}

func (d *Disk) paceForegroundRead(ctx context.Context, _ iosched.Access, length int, read func(start, end int) error) error {
	return d.Scheduler.ReadForeground(ctx, length, read)
}
