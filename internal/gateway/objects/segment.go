package objects

import (
	"sync"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/sys/clock"
)

// locateSegment returns the whole chunks from start up to end, or up to the end of start's segment. A needle's last
// segment has up to one and a half times the usual size, so that a short rest costs no seek.
func locateSegment(contentLength, start, end int) needle.Span {
	segmentEnd := (start/memory.SegmentSize + 1) * memory.SegmentSize
	if contentLength-segmentEnd <= memory.SegmentSize/2 {
		segmentEnd = contentLength
	}
	start -= start % needle.ChunkSize
	end = min((end+needle.ChunkSize-1)/needle.ChunkSize*needle.ChunkSize, segmentEnd)
	return needle.Span{Offset: start, Length: end - start}
}

// segment is verified content of one needle, for any number of downloads. It is in memory while one of them reads it
// there, and is written to the spool at most once.
type segment struct {
	// table, query and loaded are set if the segment is shared. err, isCanceled and uploadUnix are valid once loaded is closed.
	table      *segmentTable
	query      reader.Query
	loaded     chan struct{}
	err        error
	isCanceled bool
	uploadUnix int64
	// isBatch is set if batch traffic loads the segment, which may take seconds on a busy disk.
	isBatch bool

	mutex sync.Mutex
	// referenceCount includes memoryReferenceCount, until whose end result and grant are constant.
	referenceCount, memoryReferenceCount int
	result                               reader.Result
	grant                                memory.Grant
	isSpilling                           bool
	// spooled and mediaType are constant once they are set.
	spooled   *spool.File
	mediaType []byte
	// checkedAt is when the latest successful read or probe of the needle began.
	checkedAt clock.Instant
}

// segmentRef is one download's reference to a segment. The zero value is empty.
type segmentRef struct {
	*segment
	// isInMemory selects result over spooled.
	isInMemory bool
}

func (s *segment) addReference() segmentRef {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.referenceCount++; s.spooled == nil {
		s.memoryReferenceCount++
	}
	return segmentRef{s, s.spooled == nil}
}

// spill reports whether the reference has moved from memory to the spool, which it does once memory has been short.
func (r *segmentRef) spill(destination *spool.Spool) bool {
	if !r.isInMemory {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.spooled == nil && !r.isSpilling && r.grant.IsContended() {
		r.isSpilling = true
		r.spooled, r.isSpilling = r.writeToSpoolLocked(destination), false
	}
	if r.spooled != nil {
		r.releaseMemoryLocked()
	}
	return !r.isInMemory
}

// writeToSpoolLocked releases the mutex while it writes. It returns nil if the spool is full or fails.
func (s *segment) writeToSpoolLocked(destination *spool.Spool) *spool.File {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	file, _ := destination.WriteDownloadFile(s.result.Pieces...) // after an error the bytes stay in memory
	return file
}

func (r *segmentRef) releaseMemoryLocked() {
	r.isInMemory = false
	if r.memoryReferenceCount--; r.memoryReferenceCount == 0 {
		r.result.Release()
		r.grant.Release()
	}
}

// release may be repeated.
func (r *segmentRef) release() {
	s := r.segment
	if s == nil {
		return
	}
	if s.table != nil {
		s.table.mutex.Lock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.referenceCount--; s.table != nil {
		if s.referenceCount == 0 {
			s.table.removeLocked(s)
		}
		s.table.mutex.Unlock()
	}
	if r.isInMemory {
		r.releaseMemoryLocked()
	}
	if s.referenceCount == 0 && s.spooled != nil {
		s.spooled.Close()
	}
	r.segment = nil
}
