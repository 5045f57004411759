package source

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/panics"
)

// maxGapBytes is the longest run of unneeded bytes that is cheaper to read than to seek over on a hard disk.
const maxGapBytes = 1 << 20

// getGapBudget bounds the unneeded bytes that one batch reads from one shard, and thereby its memory.
func (s *Set) getGapBudget() int64 {
	if s.usesPieces() {
		return pieceBytes / 4
	}
	return iosched.MaxRequestBytes
}

// slot is a needle to read. Its record is empty until a verified one of the expected length has been found.
type slot struct {
	sequence cluster.Sequence
	length   int64
	record   buffer.Ref
}

func isUnfilled(s slot) bool { return s.record.Bytes == nil }

func releaseSlots(slots []slot) {
	for _, filled := range slots {
		filled.record.Release()
	}
}

// FindLength returns the length of a needle's padded record. It reads only indexes, each of them once.
func (s *Set) FindLength(ctx context.Context, sequence cluster.Sequence) (int64, error) {
	for attempt := range 2 {
		if attempt > 0 {
			s.forgetFailures()
		}
		if length := s.LookUpLength(ctx, sequence, OtherSite); length > 0 {
			return length, nil
		}
	}
	return 0, s.newMissingError(ctx, "needle "+s.getKey(sequence).String())
}

// LookUpLength returns zero if no index that it can load, up to maxDistance, has the needle.
func (s *Set) LookUpLength(ctx context.Context, sequence cluster.Sequence, maxDistance Distance) int64 {
	for candidate := range s.iterateReadersWithin(ctx, sequence, sequence, maxDistance) {
		if table, err := candidate.loadTable(ctx); err == nil {
			if length := table.locateNeedle(sequence).Length; length > 0 {
				return length
			}
		}
	}
	return 0
}

// CheckAbsence returns nil if a zero from LookUpLength within this site is an answer: an index there covers the needle, or
// every holder has replied.
func (s *Set) CheckAbsence(ctx context.Context, sequence cluster.Sequence) error {
	for candidate := range s.iterateReadersWithin(ctx, sequence, sequence, SameSite) {
		if _, err := candidate.loadTable(ctx); err == nil {
			return nil
		}
	}
	return s.FindFailure()
}

// ReadRecord returns the verified, padded record of one needle.
func (s *Set) ReadRecord(ctx context.Context, sequence cluster.Sequence) (buffer.Ref, error) {
	length, err := s.FindLength(ctx, sequence)
	if err != nil {
		return buffer.Ref{}, err
	}
	slots := []slot{{sequence: sequence, length: length}}
	err = s.fillSlots(ctx, slots)
	return slots[0].record, err
}

func (s *Set) getKey(sequence cluster.Sequence) cluster.NeedleKey {
	return cluster.NeedleKey{Volume: s.options.Volume, Sequence: sequence}
}

// fillSlots fills every slot, or releases them all and returns an error. slots is in ascending order.
func (s *Set) fillSlots(ctx context.Context, slots []slot) error {
	if s.tryReaders(ctx, slots) {
		return nil
	}
	// One bad sector fails a whole read, and a holder may have been silent only briefly. So each remaining
	// needle is read by itself, from every holder again.
	s.forgetFailures()
	for position := range slots {
		if isUnfilled(slots[position]) && !s.tryReaders(ctx, slots[position:position+1]) {
			releaseSlots(slots)
			return s.newMissingError(ctx, "needle "+s.getKey(slots[position].sequence).String())
		}
	}
	return nil
}

// tryReaders reports whether it could fill every slot.
func (s *Set) tryReaders(ctx context.Context, slots []slot) bool {
	for candidate := range s.iterateReaders(ctx, slots[0].sequence, slots[len(slots)-1].sequence) {
		if s.fillFromReader(ctx, candidate, slots); !slices.ContainsFunc(slots, isUnfilled) {
			return true
		}
	}
	return false
}

// fillFromReader fills the slots that one reader has intact, reading neighbouring records together.
func (s *Set) fillFromReader(ctx context.Context, from reader, slots []slot) {
	var (
		span     index.Extent
		members  []spanMember
		gapBytes int64
		reads    errgroup.Group
	)
	table, err := from.loadTable(ctx)
	if err != nil {
		return
	}
	// Deleted needles do not cross the link. The spans between them are read at once, since each takes several round trips.
	gapLimit, concurrency := int64(maxGapBytes), 1
	if from.inputs[0].holder.distance == OtherSite {
		gapLimit, concurrency = maxRemoteGapBytes, remoteSpanConcurrency
	}
	reads.SetLimit(concurrency)
	startRead := func(span index.Extent, members []spanMember) {
		reads.Go(func() (err error) {
			defer panics.Recover("job", &err)
			s.fillFromSpan(ctx, from, span, members)
			return nil
		})
	}
	for position := range slots {
		extent := table.locateNeedle(slots[position].sequence)
		if !isUnfilled(slots[position]) || extent.Length != slots[position].length {
			continue
		}
		if gap := extent.Offset - span.End(); len(members) > 0 && gap <= min(gapLimit, s.getGapBudget()-gapBytes) {
			gapBytes += gap
		} else {
			startRead(span, members)
			span.Offset, members = extent.Offset, nil
		}
		span.Length = extent.End() - span.Offset
		members = append(members, spanMember{slot: &slots[position], start: int(extent.Offset - span.Offset)})
	}
	startRead(span, members)
	_ = reads.Wait() // a failure leaves its slots unfilled
}

// spanMember is a slot whose record begins at start within a span.
type spanMember struct {
	*slot
	start int
}

func (s *Set) fillFromSpan(ctx context.Context, from reader, span index.Extent, members []spanMember) {
	if len(members) == 0 {
		return
	}
	data, err := from.readRange(ctx, span.Offset, int(span.Length))
	if err != nil {
		// A needle of a failed span is read again by itself.
		if !from.isDirect() && len(members) == 1 && errcode.GetCode(err) == errcode.Corrupt {
			s.reportBadNeedle(from, s.getKey(members[0].sequence))
		}
		return
	}
	defer data.Release()
	for _, member := range members {
		key, record := s.getKey(member.sequence), data.Slice(member.start, member.start+int(member.length))
		header, err := needle.VerifyRecord(record.Bytes, key, s.options.Salt)
		if err == nil && header.Layout.GetRecordLength() == len(record.Bytes) {
			member.record = record.Retain()
		} else {
			s.reportBadNeedle(from, key)
		}
	}
}

// reportBadNeedle has the shard of a direct reader checked, or the undamaged parity fragments of a decoding one.
func (s *Set) reportBadNeedle(from reader, key cluster.NeedleKey) {
	for _, input := range from.inputs {
		isSuspect := from.isDirect() || input.report.Info.Form == cluster.ParityFragment && !input.report.Damaged
		if isSuspect && s.options.ReportBadNeedle != nil {
			s.options.ReportBadNeedle(input.holder.endpoint, key)
		}
	}
}
