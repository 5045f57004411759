package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// TryReadNeedle implements protocol.LocalStore. A successful call neither allocates nor waits for another reader.
func (s *Store) TryReadNeedle(request protocol.ReadRequest) (buffer.Ref, error) {
	held, err := s.findReadableVolume(request)
	if err != nil {
		return buffer.Ref{}, err
	}
	data, err := s.readFromMemory(held, request)
	if err == nil {
		data, err = s.finishRead(held, request, data)
	}
	if err == errcode.ErrNoLease { //nolint:errorlint // never wrapped
		err = errcode.ErrWouldBlock // ReadNeedle may wait for the first lease
	}
	return data, err
}

// ReadNeedle implements protocol.LocalStore.
func (s *Store) ReadNeedle(ctx context.Context, request protocol.ReadRequest) (buffer.Ref, error) {
	held, err := s.findReadableVolume(request)
	if err != nil {
		return buffer.Ref{}, err
	}
	if err := s.leases.AwaitNeedle(ctx, held.lease, request.Needle.Sequence); err != nil {
		return buffer.Ref{}, s.metrics.countRefusal(err)
	}
	data, err := s.readFromMemory(held, request)
	if err == errcode.ErrWouldBlock { //nolint:errorlint // never wrapped
		data, err = held.readShards(request, func(c *Shard, request protocol.ReadRequest) (buffer.Ref, error) { return c.readFromDisk(ctx, request) })
	}
	if err == nil {
		data, err = s.finishRead(held, request, data)
	}
	return data, s.metrics.countRefusal(err)
}

func (s *Store) serveRead(ctx context.Context, request protocol.ReadRequest) (data buffer.Ref, isHot bool, err error) {
	if isHot, err = s.RecordRemoteRead(request); err == nil {
		data, err = s.ReadForReply(ctx, request.Needle.Volume, request.Length, request.MaxWait, func() (buffer.Ref, error) { return s.ReadNeedle(ctx, request) })
	}
	return data, isHot, err
}

func (s *Store) findReadableVolume(request protocol.ReadRequest) (*heldVolume, error) {
	if request.Offset < 0 || request.Length < 0 || request.Offset > maxReadLength || request.Length > maxReadLength {
		return nil, errcode.Errorf(errcode.Invalid, "read has offset %d and length %d, expected 0 to %d", request.Offset, request.Length, maxReadLength)
	}
	held := s.catalog.findVolume(request.Needle.Volume)
	switch {
	case held == nil:
		return nil, errcode.ErrNotHeld
	case held.lease.IsDeleted(request.Needle.Sequence):
		return nil, errcode.ErrDeleted
	}
	return held, nil
}

// readShards reads from the first shard that has the needle, and from the next only after a failure.
func (v *heldVolume) readShards(request protocol.ReadRequest, read func(*Shard, protocol.ReadRequest) (buffer.Ref, error)) (buffer.Ref, error) {
	if request.Length == 0 {
		read = (*Shard).probeIndex
	}
	var failure error = errcode.ErrNotHeld
	shards := v.shards.Load()
	for _, held := range *shards {
		if held.MayBeEmbedded(request.Needle.Sequence) { // a gateway lacks the salt
			failure = errcode.Errorf(errcode.Unavailable, "disk %s: needle %s follows damage in a copy without a superblock", held.Disk.Path, request.Needle)
			continue
		}
		data, err := read(held, request)
		switch {
		case err == nil:
			return data, nil
		case errors.Is(err, volume.ErrWouldBlock):
			return buffer.Ref{}, errcode.ErrWouldBlock
		case errors.Is(err, volume.ErrNotCovered), errors.Is(err, volume.ErrDropped), errors.Is(err, volume.ErrClosed):
			// Only a tombstone is evidence of a delete; a shard that omits the needle is not.
		case errors.Is(err, errcode.ErrBusy):
			failure = err
		case errcode.GetCode(err) == errcode.Overloaded:
			failure = fmt.Errorf("%s: %w", held.Disk.Path, err)
		case isResourceShortage(err):
			failure = errDiskOverloaded
		case errors.Is(err, volume.ErrOutOfRange):
			failure = errcode.Errorf(errcode.Invalid, "%v", err)
		default:
			held.Disk.RecordError(err)
			held.Disk.store.ReportBadNeedle(request.Needle)
			failure = addErrorCode(fmt.Errorf("disk %s: %w", held.Disk.Path, err))
		}
	}
	// A compaction may have closed the listed shard since, and then its replacement is in the new list.
	if v.shards.Load() != shards && errors.Is(failure, errcode.ErrNotHeld) {
		return v.readShards(request, read)
	}
	return buffer.Ref{}, failure
}

// finishRead checks the lease and the tombstone after the read, during which the disk or the whole process may
// have stalled for longer than a lease.
func (s *Store) finishRead(held *heldVolume, request protocol.ReadRequest, data buffer.Ref) (buffer.Ref, error) {
	err := held.lease.CheckNeedle(request.Needle.Sequence, s.clock.Now())
	if err == nil {
		err = s.checkHeader(held, request, data.Bytes)
	}
	if err != nil {
		data.Release()
		return buffer.Ref{}, err
	}
	if request.Length > 0 {
		s.metrics.reads.Inc()
		s.metrics.readBytes.Add(float64(request.Length))
		s.readRates.countRead(held)
	}
	return data, nil
}

// probeIndex answers a read of no bytes.
func (s *Shard) probeIndex(request protocol.ReadRequest) (buffer.Ref, error) {
	if !s.hasNeedle(request.Needle.Sequence) {
		return buffer.Ref{}, volume.ErrNotCovered
	}
	return buffer.Ref{}, nil
}

func (s *Shard) readCached(request protocol.ReadRequest) (buffer.Ref, error) {
	data, err := s.tryReadAndPromote(request)
	if err == nil {
		s.Disk.store.metrics.diskReads.Inc()
		s.Disk.Scheduler.CountForeground()
	}
	return data, err
}

// CheckLease returns nil if the needle may be served now, and otherwise errcode.ErrDeleted, errcode.ErrNoLease or
// errcode.ErrNotHeld. Any shard of the volume suffices, a parity fragment included. Call it after the last read.
func (s *Store) CheckLease(ctx context.Context, key cluster.NeedleKey) error {
	held, err := s.findReadableVolume(protocol.ReadRequest{Needle: key})
	if err != nil {
		return err
	}
	return s.metrics.countRefusal(s.leases.AwaitNeedle(ctx, held.lease, key.Sequence))
}

// IsDeleted reports whether the store has a tombstone for the needle. A false result proves nothing.
func (s *Store) IsDeleted(key cluster.NeedleKey) bool {
	held := s.catalog.findVolume(key.Volume)
	return held != nil && held.lease.IsDeleted(key.Sequence)
}
