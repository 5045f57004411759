package objects

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/panics"
)

const (
	// maxReadGap is how many unneeded bytes are read to get a range and the stored media type, which follows the
	// content, with one seek. A hard disk transfers about as much in the time of a second seek.
	maxReadGap = 1 << 20
	// spareMemoryOnly is the maxWait of a read that is not needed yet.
	spareMemoryOnly time.Duration = -1
)

// segmentTable lets the downloads of a clip find the segments that others hold. The zero value is empty.
type segmentTable struct {
	// mutex is locked before that of a segment.
	mutex sync.Mutex
	// segments is keyed by the probe of their needle.
	segments map[reader.Query][]*segment
}

func getProbe(query reader.Query) reader.Query {
	return reader.Query{Needle: query.Needle, Layout: query.Layout, Checksum: query.Checksum, HasChecksum: query.HasChecksum}
}

// findOrAdd returns a reference to a segment that covers query. If there is none it adds candidate, unless that is nil.
func (t *segmentTable) findOrAdd(query reader.Query, isBatch bool, candidate *segment) segmentRef {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := getProbe(query)
	// A newer segment has bytes that the older ones lack. Preferring it lets those end.
	for _, s := range slices.Backward(t.segments[key]) {
		if held := s.query.Content; held.Offset <= query.Content.Offset && held.End() >= query.Content.End() && (isBatch || !s.isLoadingForBatch()) {
			return s.addReference()
		}
	}
	if candidate == nil {
		return segmentRef{}
	}
	if t.segments == nil {
		t.segments = map[reader.Query][]*segment{}
	}
	t.segments[key] = append(t.segments[key], candidate)
	return candidate.addReference()
}

func (s *segment) isLoadingForBatch() bool {
	select {
	case <-s.loaded:
		return false
	default:
		return s.isBatch
	}
}

func (t *segmentTable) removeLocked(removed *segment) {
	key := getProbe(removed.query)
	if t.segments[key] = slices.DeleteFunc(t.segments[key], func(s *segment) bool { return s == removed }); len(t.segments[key]) == 0 {
		delete(t.segments, key)
	}
}

// removeFromTable keeps further downloads from using the segment.
func (s *segment) removeFromTable() {
	if s.table != nil {
		s.table.mutex.Lock()
		defer s.table.mutex.Unlock()
		s.table.removeLocked(s)
	}
}

// openSharedSegment returns a segment with the fields that query names. As with reader.Reader.ReadNeedle, success means
// that a holder with a lease had no tombstone. maxWait bounds the wait for memory.
func (s *Service) openSharedSegment(ctx context.Context, query reader.Query, maxWait time.Duration) (segmentRef, error) {
	for arrivedAt := s.Clock.Now(); ; {
		found, err := s.findOrLoadSegment(ctx, query, maxWait)
		if err != nil {
			return found, err
		}
		isUnusable := false
		select {
		case <-found.loaded:
			err, isUnusable = found.err, found.isCanceled && ctx.Err() == nil || !found.isInMemory && s.Spool.IsStalled()
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		if isUnusable {
			found.removeFromTable()
			found.release()
			continue
		}
		if err == nil {
			err = panics.Catch("request", func() error { return s.checkSegment(ctx, found.segment, query.WithMediaType, arrivedAt) })
		}
		if err != nil {
			found.release()
		}
		return found, err
	}
}

// findOrLoadSegment takes the memory before it adds a segment, so that no download waits in the queue of another's priority.
func (s *Service) findOrLoadSegment(ctx context.Context, query reader.Query, maxWait time.Duration) (segmentRef, error) {
	isBatch := requesttrace.IsBatch(ctx)
	if found := s.segments.findOrAdd(query, isBatch, nil); found.segment != nil {
		return found, nil
	}
	query.WithMediaType = query.WithMediaType && query.Layout.ContentLength-query.Content.End() <= maxReadGap
	grant, err := s.acquireReadMemory(ctx, query, maxWait)
	if err != nil {
		return segmentRef{}, err
	}
	added := &segment{table: &s.segments, query: query, loaded: make(chan struct{}), grant: grant, isBatch: isBatch}
	found := s.segments.findOrAdd(query, isBatch, added)
	if found.segment != added {
		grant.Release()
		return found, nil
	}
	defer close(added.loaded)
	if added.err = panics.Catch("request", func() error { return s.readForSegment(ctx, added, query, &added.result) }); added.err != nil {
		added.isCanceled = ctx.Err() != nil
		added.removeFromTable()
	}
	added.uploadUnix = added.result.UploadUnix
	return found, nil
}

// checkSegment asks a holder again, unless the segment's last check is valid for a request that arrived at arrivedAt.
func (s *Service) checkSegment(ctx context.Context, checked *segment, withMediaType bool, arrivedAt clock.Instant) error {
	probe := getProbe(checked.query)
	checked.mutex.Lock()
	checkedAt := checked.checkedAt
	probe.WithMediaType = withMediaType && checked.mediaType == nil
	checked.mutex.Unlock()
	if !probe.WithMediaType && s.Reader.IsCheckValid(probe.Needle, arrivedAt.Sub(checkedAt)) {
		return nil
	}
	probe.WithHeader = probe.WithMediaType && checked.query.WithHeader // it selects no bytes, but the form of a cache entry
	var result reader.Result
	defer result.Release()
	return s.readForSegment(ctx, checked, probe, &result)
}

// readForSegment records the check and the media type of a successful read in target.
func (s *Service) readForSegment(ctx context.Context, target *segment, query reader.Query, result *reader.Result) error {
	sentAt := s.Clock.Now()
	if err := s.Reader.ReadNeedle(ctx, query, result); err != nil {
		return err
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.checkedAt = max(target.checkedAt, sentAt); query.WithMediaType && target.mediaType == nil {
		target.mediaType = append([]byte{}, result.MediaType...)
	}
	return nil
}

func (s *Service) acquireReadMemory(ctx context.Context, query reader.Query, maxWait time.Duration) (memory.Grant, error) {
	length := query.LocateRecord().Length
	pool := s.readMemory.SelectForRecord(length)
	if maxWait != spareMemoryOnly {
		return pool.AcquireForClient(ctx, length, maxWait)
	}
	if grant, isGranted := pool.TryAcquireSpare(ctx, length); isGranted {
		return grant, nil
	}
	return memory.Grant{}, limiter.ErrOverloaded
}
