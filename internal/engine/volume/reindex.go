package volume

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
)

// reindexer turns the records that a scan found into an index.
type reindexer struct {
	super                         superblock
	index                         *index.Builder
	badNeedles, partsAndManifests []cluster.Sequence
	// isAmbiguous is set if a needle of length zero may be a damaged one rather than a dropped one.
	isAmbiguous bool
	err         error
}

// indexRecords returns the contents of a closed shard that has records after those in checkpoint.
func indexRecords(super superblock, checkpoint *contents, records []foundRecord) (*contents, error) {
	r := &reindexer{super: super, index: checkpoint.index.Extend()}
	records = selectAscendingRecords(slices.DeleteFunc(records, func(record foundRecord) bool {
		return record.sequence < r.index.GetEnd() || super.hasKnownEnd() && record.sequence >= super.end
	}))
	// Damage after the last intact record of a write replica is usually a torn append, so it counts as no needle.
	for !super.hasKnownEnd() && len(records) > 0 && !records[len(records)-1].isIntact {
		records = records[:len(records)-1]
	}
	earlierAttempts, purged := slices.Clip(checkpoint.earlierAttempts), checkpoint.listPurged().Clone()
	for _, record := range records {
		earlierAttempts = append(earlierAttempts, record.earlierAttempts...)
		if r.fillGap(record) {
			r.addNeedle(record.End(), !record.isIntact)
			if record.isBlank {
				purged.Add(uint32(record.sequence))
			}
			if record.isIntact && record.kind != needle.KindObject {
				r.partsAndManifests = append(r.partsAndManifests, record.sequence)
			}
		}
	}
	if super.hasKnownEnd() && !r.fillGap(foundRecord{Extent: index.Extent{Offset: super.areaBytes}, sequence: super.end}) {
		r.isAmbiguous = true
	}
	indexed := &contents{index: r.index.Finish(), badNeedles: slices.Concat(checkpoint.badNeedles, r.badNeedles), intactEnd: r.index.GetEnd()}
	indexed.earlierAttempts, indexed.intent = earlierAttempts, checkpoint.intent
	indexed.setPurged(purged)
	indexed.isIncomplete = r.isAmbiguous || indexed.index.CountDropped() > super.droppedCount
	if indexed.hasKinds = checkpoint.hasKinds; indexed.hasKinds {
		indexed.partsAndManifests = slices.Concat(checkpoint.partsAndManifests, r.partsAndManifests)
	}
	if checkpoint.intactEnd < checkpoint.index.GetEnd() {
		indexed.intactEnd = checkpoint.intactEnd
	} else if super.info.WriteReplica && len(r.badNeedles) > 0 {
		indexed.intactEnd = r.badNeedles[0]
	}
	return indexed, r.err
}

// selectAscendingRecords returns a longest subsequence with ascending sequence numbers, which omits the records of
// misdirected writes.
func selectAscendingRecords(records []foundRecord) (selected []foundRecord) {
	// lastOfLength[n] is the position of the last record of the best subsequence with n+1 records.
	var lastOfLength []int
	predecessors := make([]int, len(records))
	for position, record := range records {
		length, isDuplicate := slices.BinarySearchFunc(lastOfLength, record.sequence, func(other int, sequence cluster.Sequence) int {
			return cmp.Compare(records[other].sequence, sequence)
		})
		// Of two records of one needle, the misdirected one is that which the next needle does not follow.
		if isDuplicate && (position+1 == len(records) || records[position+1].sequence != record.sequence+1) {
			continue
		}
		if length > 0 {
			predecessors[position] = lastOfLength[length-1]
		}
		if length == len(lastOfLength) {
			lastOfLength = append(lastOfLength, 0)
		}
		lastOfLength[length] = position
	}
	selected = make([]foundRecord, len(lastOfLength))
	for length, position := range slices.Backward(lastOfLength) {
		if selected[length] = records[position]; length > 0 {
			lastOfLength[length-1] = predecessors[position]
		}
	}
	return selected
}

// fillGap indexes the needles before next, whose headers are lost or which were dropped. It does nothing and returns
// false if they cannot account for the bytes before next.
//
// The lengths of the lost needles are unknown, so each gets the minimum and the last gets the rest. PatchNeedle
// corrects them.
func (r *reindexer) fillGap(next foundRecord) bool {
	previousEnd := r.index.GetAreaBytes()
	needleCount, capacity := int64(next.sequence-r.index.GetEnd()), (next.Offset-previousEnd)/needle.Alignment
	if needleCount > 0 {
		previousEnd = next.Offset
	}
	if r.super.layout.FindStart(previousEnd, next.End()) != next.Offset || r.super.info.WriteReplica && needleCount > capacity {
		return false
	}
	r.isAmbiguous = r.isAmbiguous || capacity > 0 && needleCount > capacity
	for remaining := needleCount; remaining > 0; remaining-- {
		switch end := r.index.GetAreaBytes(); {
		case remaining > capacity:
			r.addNeedle(end, false)
		case remaining > 1:
			r.addNeedle(end+needle.Alignment, true)
		default:
			r.addNeedle(next.Offset, true)
		}
	}
	return true
}

func (r *reindexer) addNeedle(end int64, isBad bool) {
	if isBad {
		r.badNeedles = append(r.badNeedles, r.index.GetEnd())
		r.partsAndManifests = append(r.partsAndManifests, r.index.GetEnd()) // a patch may restore any kind
	}
	r.err = cmp.Or(r.err, r.index.AppendEndingAt(end))
}
