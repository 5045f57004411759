package diskemulator

import "slices"

// ObjectRead is the key in a Usage of the reads that fetch an image or a range of a clip. It has only a TransferCount.
// It is not among Causes, which count the same reads.
//
// Such a read is a run of adjacent commands with a total length above MinObjectReadSize and up to maxRandomReadSize.
// Background work reads metadata and samples, which are shorter, and whole shards, which are longer.
const ObjectRead Cause = "object reads"

// MinObjectReadSize is the longest run of reads that is no ObjectRead.
const MinObjectReadSize = 48 << 10

const trackedRunCount = 32

type readRun struct{ offset, end int64 }

func (r readRun) countObjectReads() int64 {
	if length := r.end - r.offset; length > MinObjectReadSize && length <= maxRandomReadSize {
		return 1
	}
	return 0
}

// readRunTracker joins reads into runs, whatever commands come between them.
type readRunTracker struct {
	// runs has the most recently extended run last.
	runs []readRun
}

// addRead returns the change in the number of object reads.
func (t *readRunTracker) addRead(read command) (change int64) {
	joined := readRun{read.offset, read.end}
	isAdjacent := func(end, offset int64) bool { return end-maxReadOverlap <= offset && offset <= end }
	t.runs = slices.DeleteFunc(t.runs, func(run readRun) bool {
		if !isAdjacent(run.end, read.offset) && !isAdjacent(read.end, run.offset) {
			return false
		}
		joined, change = readRun{min(joined.offset, run.offset), max(joined.end, run.end)}, change-run.countObjectReads()
		return true
	})
	t.runs = append(t.runs[max(0, len(t.runs)-trackedRunCount+1):], joined)
	return change + joined.countObjectReads()
}
