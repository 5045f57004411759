package diskemulator

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// Cause classifies a transfer by what a block device can see of it. A transfer is a run of adjacent commands that
// the disk served without a seek.
type Cause string

// The causes.
const (
	// RandomRead is a transfer that begins where no recent read ended: an image, or the beginning of a clip.
	RandomRead Cause = "random reads"
	// SequentialRead resumes a recent read: scrubbing, the input of a job, or a later piece of a clip.
	SequentialRead Cause = "sequential reads"
	// SmallWrite is a transfer of less than minLargeWriteSize: an appended image, or file system metadata.
	SmallWrite Cause = "small writes"
	// LargeWrite is an appended clip or the output of a job.
	LargeWrite Cause = "large writes"
	// JournalWrite goes to the file system's journal.
	JournalWrite Cause = "journal writes"
)

// Causes lists every cause.
var Causes = []Cause{RandomRead, SequentialRead, SmallWrite, LargeWrite, JournalWrite}

const (
	minLargeWriteSize = 512 << 10
	// maxRandomReadSize exceeds an image. The rest of a longer transfer counts as sequential.
	maxRandomReadSize = 1<<20 + 64<<10
	// A read resumes another if it begins at most maxReadOverlap, which alignment causes, before the end of one of the
	// last recentReadCount transfers of at least minStreamReadSize.
	maxReadOverlap    = 4096
	minStreamReadSize = 256 << 10
	recentReadCount   = 16
)

// Work is an amount of disk work.
type Work struct {
	TransferCount int64 `json:"transfers"`
	ByteCount     int64 `json:"bytes"`
	// BusyTime is the positioning and transfer time.
	BusyTime time.Duration `json:"busy_ns"`
}

// Usage is the work of one or more disks, by cause.
type Usage map[Cause]Work

func (u Usage) addWork(cause Cause, work Work, factor int64) {
	sum := u[cause]
	u[cause] = Work{sum.TransferCount + factor*work.TransferCount, sum.ByteCount + factor*work.ByteCount, sum.BusyTime + time.Duration(factor)*work.BusyTime}
}

// AddUsage adds other, multiplied by factor.
func (u Usage) AddUsage(other Usage, factor int64) {
	for cause, work := range other {
		u.addWork(cause, work, factor)
	}
}

// SumCauses returns the total work of causes.
func (u Usage) SumCauses(causes ...Cause) Work {
	total := Usage{}
	for _, cause := range causes {
		total.addWork("", u[cause], 1)
	}
	return total[""]
}

// meter classifies and counts the transfers of one disk.
type meter struct {
	mutex                     sync.Mutex
	usage                     Usage
	journalOffset, journalEnd int64
	// transfer is the current run of adjacent commands, which has done work for cause.
	transfer       command
	cause          Cause
	work           Work
	recentReadEnds []int64
	readRuns       readRunTracker
}

func (m *meter) setJournal(offset, length int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.journalOffset, m.journalEnd = offset, offset+length
}

func (m *meter) getUsage() Usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.usage)
}

func (m *meter) recordTransfer(served command, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if served.kind == readCommand {
		m.usage.addWork(ObjectRead, Work{TransferCount: m.readRuns.addRead(served)}, 1)
	}
	switch {
	case !served.isSuccessorOf(m.transfer):
		m.beginTransfer(served)
	case m.cause == RandomRead && served.end-m.transfer.offset > maxRandomReadSize:
		m.cause, m.work = SequentialRead, Work{}
	default:
		m.usage.addWork(m.cause, m.work, -1) // added again below, possibly to another cause
	}
	m.transfer.end = served.end
	m.work.ByteCount += served.end - served.offset
	m.work.BusyTime += duration
	if m.cause == SmallWrite && m.work.ByteCount >= minLargeWriteSize {
		m.cause = LargeWrite
	}
	m.usage.addWork(m.cause, m.work, 1)
}

func (m *meter) beginTransfer(first command) {
	if m.transfer.kind == readCommand && m.transfer.end-m.transfer.offset >= minStreamReadSize {
		m.recentReadEnds = append(m.recentReadEnds[max(0, len(m.recentReadEnds)-recentReadCount+1):], m.transfer.end)
	}
	isResumed := func(end int64) bool { return end-maxReadOverlap <= first.offset && first.offset <= end }
	m.transfer, m.work = first, Work{TransferCount: 1}
	switch {
	case first.kind == readCommand && slices.ContainsFunc(m.recentReadEnds, isResumed):
		m.cause = SequentialRead
	case first.kind == readCommand:
		m.cause = RandomRead
	case m.journalOffset <= first.offset && first.offset < m.journalEnd:
		m.cause = JournalWrite
	default:
		m.cause = SmallWrite
	}
}
