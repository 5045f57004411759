package resync

import (
	"cmp"
	"container/heap"
	"math"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	// maxResurveyedVolumes bounds the degraded volumes that one survey checks for a repair.
	maxResurveyedVolumes = protocol.MaxSurveyedVolumes / 5
	// maxOpenSurveys is how often a volume is surveyed before it is copied without a known size.
	maxOpenSurveys = 30
	secondsPerHour = 3600
)

// Queue holds the volumes that only the other site has: least redundancy there first, then newest first. It takes about
// 70 bytes for each.
type Queue struct {
	records map[cluster.VolumeID]record
	// ready may also have outdated positions, which peekVolume drops.
	ready      positionHeap
	unsurveyed []cluster.VolumeID
	degraded   map[cluster.VolumeID]struct{}
	// The totals cover the surveyed volumes. The key of bytesByHour is writtenUnix in hours.
	bytesByHour   map[uint32]int64
	totalBytes    int64
	surveyedCount int
}

type record struct {
	sizeBytes       int64
	writtenUnix     uint32
	rank            uint8
	openSurveyCount uint8
	flags           recordFlags
}

type recordFlags uint8

const (
	flagSurveyed recordFlags = 1 << iota
	// flagReady means that the volume needs nothing else before its job.
	flagReady
	flagStriped
)

func (r record) hasFlags(flags recordFlags) bool { return r.flags&flags == flags }

func (r record) getPosition(id cluster.VolumeID) position {
	return position{id, r.writtenUnix, r.rank}
}

// getRank puts a degraded stripe before intact replicas with as many spare shards, since it has more holders to lose.
// An unreadable volume goes last: its job would fail, and the other site salvages it by itself.
func getRank(redundancy protocol.VolumeRedundancy) uint8 {
	switch {
	case redundancy.SpareCount < 0:
		return math.MaxUint8
	case redundancy.IsDegraded:
		return uint8(2 * redundancy.SpareCount)
	}
	return uint8(2*redundancy.SpareCount + 1)
}

// AddVolume ignores a volume that the queue has.
func (q *Queue) AddVolume(id cluster.VolumeID) {
	if q.records == nil {
		*q = Queue{records: map[cluster.VolumeID]record{}, degraded: map[cluster.VolumeID]struct{}{}, bytesByHour: map[uint32]int64{}}
	}
	if !q.HasVolume(id) {
		q.records[id], q.unsurveyed = record{}, append(q.unsurveyed, id)
	}
}

// RemoveVolume ignores a volume that the queue lacks.
func (q *Queue) RemoveVolume(id cluster.VolumeID) {
	q.addToTotals(q.records[id], -1)
	delete(q.records, id)
	delete(q.degraded, id)
	if len(q.records) == 0 {
		*q = Queue{} // a map never shrinks
	}
}

// HasVolume reports whether id has been added and not removed.
func (q *Queue) HasVolume(id cluster.VolumeID) bool {
	_, exists := q.records[id]
	return exists
}

// CountVolumes includes those whose jobs run.
func (q *Queue) CountVolumes() int { return len(q.records) }

// MarkReady offers a volume to Controller.DispatchJobs, once.
func (q *Queue) MarkReady(id cluster.VolumeID) {
	q.updateRecord(id, func(r *record) { r.flags |= flagReady })
}

func (q *Queue) clearReady(id cluster.VolumeID) {
	q.updateRecord(id, func(r *record) { r.flags &^= flagReady })
}

func (q *Queue) updateRecord(id cluster.VolumeID, edit func(*record)) {
	previous, exists := q.records[id]
	if !exists {
		return
	}
	updated := previous
	if edit(&updated); updated == previous {
		return
	}
	q.records[id] = updated
	q.addToTotals(previous, -1)
	q.addToTotals(updated, 1)
	if updated.hasFlags(flagSurveyed | flagReady) {
		heap.Push(&q.ready, updated.getPosition(id))
	}
}

func (q *Queue) addToTotals(r record, sign int) {
	if r.hasFlags(flagSurveyed) {
		q.surveyedCount += sign
		q.totalBytes += int64(sign) * r.sizeBytes
		q.bytesByHour[r.writtenUnix/secondsPerHour] += int64(sign) * r.sizeBytes
	}
}

// TakeSurveyBatch returns the volumes to ask the other site about. The answer must reach RecordSurvey.
func (q *Queue) TakeSurveyBatch() (ids []cluster.VolumeID) {
	for id := range q.degraded { // in random order
		if len(ids) == maxResurveyedVolumes {
			break
		}
		ids = append(ids, id)
	}
	for ; len(q.unsurveyed) > 0 && len(ids) < protocol.MaxSurveyedVolumes; q.unsurveyed = q.unsurveyed[1:] {
		if q.HasVolume(q.unsurveyed[0]) {
			ids = append(ids, q.unsurveyed[0])
		}
	}
	if len(q.unsurveyed) == 0 {
		q.unsurveyed = nil
	}
	return ids
}

// RecordSurvey applies the other site's answer.
func (q *Queue) RecordSurvey(response protocol.SurveyResponse) {
	for _, redundancy := range response.Degraded {
		q.recordRedundancy(redundancy)
	}
	for _, survey := range response.Volumes {
		q.recordRedundancy(survey.VolumeRedundancy)
		q.updateRecord(survey.Volume, func(r *record) {
			if survey.IsOpen && r.openSurveyCount < maxOpenSurveys {
				r.openSurveyCount, q.unsurveyed = r.openSurveyCount+1, append(q.unsurveyed, survey.Volume)
				return
			}
			r.sizeBytes, r.writtenUnix, r.flags = survey.SizeBytes, uint32(survey.WrittenUnix), r.flags&flagReady|flagSurveyed
			if survey.IsStriped {
				r.flags |= flagStriped
			}
		})
	}
}

func (q *Queue) recordRedundancy(redundancy protocol.VolumeRedundancy) {
	q.updateRecord(redundancy.Volume, func(r *record) {
		if r.rank = getRank(redundancy); redundancy.IsDegraded {
			q.degraded[redundancy.Volume] = struct{}{}
		} else {
			delete(q.degraded, redundancy.Volume)
		}
	})
}

// GetSource returns zero values until the volume is surveyed.
func (q *Queue) GetSource(id cluster.VolumeID) (sizeBytes int64, isStriped bool) {
	r := q.records[id]
	return r.sizeBytes, r.hasFlags(flagStriped)
}

// peekVolume returns the first volume that is surveyed and ready.
func (q *Queue) peekVolume() (_ cluster.VolumeID, exists bool) {
	for ; len(q.ready) > 0; heap.Pop(&q.ready) {
		first := q.ready[0]
		if r := q.records[first.volume]; r.hasFlags(flagSurveyed|flagReady) && r.getPosition(first.volume) == first {
			return first.volume, true
		}
	}
	return 0, false
}

var ageLimits = [...]struct {
	name  string
	limit time.Duration
}{{"day", day}, {"week", 7 * day}, {"month", 30 * day}, {"year", 365 * day}, {"older", math.MaxInt64}}

func (q *Queue) sumBytesByAge(now time.Time) []protocol.AgeGroup {
	groups := make([]protocol.AgeGroup, len(ageLimits))
	for index := range groups {
		groups[index].Age = ageLimits[index].name
	}
	for hour, byteCount := range q.bytesByHour {
		age, index := now.Sub(time.Unix(int64(hour)*secondsPerHour, 0)), 0
		for age > ageLimits[index].limit {
			index++
		}
		groups[index].ByteCount += byteCount
	}
	return groups
}

type position struct {
	volume      cluster.VolumeID
	writtenUnix uint32
	rank        uint8
}

// positionHeap implements heap.Interface, with the next volume to copy first.
type positionHeap []position

func (h positionHeap) Len() int { return len(h) }

func (h positionHeap) Less(left, right int) bool {
	return cmp.Or(cmp.Compare(h[left].rank, h[right].rank), cmp.Compare(h[right].writtenUnix, h[left].writtenUnix), cmp.Compare(h[right].volume, h[left].volume)) < 0
}

func (h positionHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }

func (h *positionHeap) Push(element any) { *h = append(*h, element.(position)) }

func (h *positionHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
