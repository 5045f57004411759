package diskemulator

import (
	"math"
	"slices"
	"sync"
	"time"
)

// The firmware of the hard disk.
const (
	commandQueueDepth = 32
	// agingDivisor prevents starvation: a command's waiting time, divided by it, is deducted from its positioning time.
	agingDivisor   = 50
	readAheadSize  = 2 << 20
	writeCacheSize = 32 << 20

	// The kernel splits a large request into commands that arrive in any order. An idle drive waits mergeDelay for
	// them, which overlaps the positioning, and serves adjacent reads together if they arrived within mergeWindow.
	mergeDelay  = 300 * time.Microsecond
	mergeWindow = 2 * time.Millisecond
)

type commandKind int

const (
	readCommand commandKind = iota + 1
	writeCommand
	flushCommand
)

type command struct {
	kind        commandKind
	offset, end int64
	arrivalTime time.Time
	completion  chan struct{}
}

func (c command) isSuccessorOf(other command) bool {
	return c.kind == other.kind && c.offset == other.end
}

// drive is the timing model of one hard disk. It holds no data.
type drive struct {
	sleepUntil func(time.Time)
	meter      *meter

	mutex    sync.Mutex
	change   sync.Cond
	isClosed bool
	// slowdown multiplies the time of every transfer.
	slowdown time.Duration
	// queue holds the reads and flushes, and writeCache the writes, both in order of arrival.
	queue, writeCache []command
	cachedBytes       int64
	busFreeTime       time.Time

	// lastTransfer ends at the head's offset, at headFreeTime. That time advances by the model and not by the
	// clock, so late wake-ups do not accumulate.
	lastTransfer command
	headFreeTime time.Time
}

func startDrive(meter *meter, sleepUntil func(time.Time)) *drive {
	d := &drive{meter: meter, sleepUntil: sleepUntil, slowdown: 1}
	d.change.L = &d.mutex
	go d.serveCommands()
	return d
}

// close stops the drive once it has served all commands.
func (d *drive) close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	d.change.Broadcast()
}

func (d *drive) setSlowdown(factor int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.slowdown = time.Duration(factor)
}

// enqueueCommand returns a channel that is closed when the read or flush has completed.
func (d *drive) enqueueCommand(kind commandKind, offset, length int64) <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	completion := make(chan struct{})
	d.queue = append(d.queue, command{kind, offset, offset + length, time.Now(), completion})
	d.change.Broadcast()
	return completion
}

// cacheWrite waits for room in the write cache and for pending flushes, and returns when the write will have
// crossed the bus.
func (d *drive) cacheWrite(offset, length int64) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.cachedBytes >= writeCacheSize || len(d.getEligibleReads()) < len(d.queue) {
		d.change.Wait()
	}
	now := time.Now()
	d.writeCache = append(d.writeCache, command{writeCommand, offset, offset + length, now, make(chan struct{})})
	d.cachedBytes += length
	d.busFreeTime = getLaterTime(d.busFreeTime, now).Add(time.Duration(float64(length) / busBytesPerSecond * float64(time.Second)))
	d.change.Broadcast()
	return d.busFreeTime
}

// getEligibleReads returns the reads that no flush precedes.
func (d *drive) getEligibleReads() []command {
	for index, queued := range d.queue {
		if queued.kind == flushCommand {
			return d.queue[:index]
		}
	}
	return d.queue
}

func (d *drive) serveCommands() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sleepUnlocked := func(deadline time.Time) {
		d.mutex.Unlock()
		d.sleepUntil(deadline)
		d.mutex.Lock()
	}
	for {
		if len(d.queue) == 0 && len(d.writeCache) == 0 {
			if d.isClosed {
				return
			}
			d.change.Wait()
			sleepUnlocked(time.Now().Add(mergeDelay))
			continue
		}
		next := d.takeNextCommand()
		d.change.Broadcast()
		if next.kind != flushCommand {
			d.moveHead(next)
			sleepUnlocked(d.headFreeTime)
		}
		close(next.completion)
	}
}

// takeNextCommand prefers reads to cached writes, and those to the flush that waits for them.
func (d *drive) takeNextCommand() command {
	source, index := &d.queue, 0
	if reads := d.getEligibleReads(); len(reads) > 0 {
		index = d.findNearestCommand(reads)
	} else if len(d.writeCache) > 0 {
		source, index = &d.writeCache, d.findNearestCommand(d.writeCache)
		d.cachedBytes -= d.writeCache[index].end - d.writeCache[index].offset
	}
	next := (*source)[index]
	*source = slices.Delete(*source, index, index+1)
	return next
}

func (d *drive) findNearestCommand(commands []command) (nearestIndex int) {
	commands = commands[:min(len(commands), commandQueueDepth)]
	startTime, lowestCost := getLaterTime(d.headFreeTime, commands[0].arrivalTime), time.Duration(math.MaxInt64)
	for index, candidate := range commands {
		isSameRequest := candidate.kind == writeCommand || candidate.arrivalTime.Sub(d.lastTransfer.arrivalTime) < mergeWindow
		if isSameRequest && candidate.isSuccessorOf(d.lastTransfer) {
			return index
		}
		if slices.ContainsFunc(commands, candidate.isSuccessorOf) {
			continue
		}
		cost := getPositioningTime(d.lastTransfer.end, candidate.offset, startTime) - startTime.Sub(candidate.arrivalTime)/agingDivisor
		if cost < lowestCost {
			nearestIndex, lowestCost = index, cost
		}
	}
	return nearestIndex
}

// moveHead advances headFreeTime to the end of transfer.
func (d *drive) moveHead(transfer command) {
	startTime, duration := getLaterTime(d.headFreeTime, transfer.arrivalTime), GetTransferTime(transfer.end-transfer.offset)
	if transfer.kind == readCommand && transfer.isSuccessorOf(d.lastTransfer) {
		// The drive has been reading ahead since the last read.
		startTime = getLaterTime(d.headFreeTime, transfer.arrivalTime.Add(-GetTransferTime(readAheadSize)))
	} else {
		duration += getPositioningTime(d.lastTransfer.end, transfer.offset, startTime)
	}
	duration *= d.slowdown
	d.meter.recordTransfer(transfer, duration)
	d.lastTransfer, d.headFreeTime = transfer, startTime.Add(duration)
}

func getLaterTime(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
