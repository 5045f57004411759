// This file joins package runtime in the simulator's build. See package virtual.

package runtime

import _ "unsafe" // for go:linkname

// simulation schedules the goroutines of the one synctest bubble. It relies on GOMAXPROCS=1 in place of a lock.
var simulation struct {
	randomState uint64
	// current stays set while its goroutine is preempted, in a system call or waiting for the garbage collector, so
	// none of these changes the order of the bubble's goroutines.
	current       guintptr
	runnable      [1 << 16]guintptr
	runnableCount uint64
	processes     [1 << 14]simulatedProcess
}

type simulatedProcess struct {
	wallClockOffset int64
	isPaused        bool
	// held became runnable during the pause.
	held gQueue
}

// RunSimulation runs main in a bubble.
func RunSimulation(seed uint64, main func()) {
	GOMAXPROCS(1)
	simulation.randomState = seed * 0xd1342543de82ef95
	// The holder of a mutex may be waiting for a simulated disk or network, so time has to advance.
	isIdleInSynctest[waitReasonSyncMutexLock] = true
	isIdleInSynctest[waitReasonSyncRWMutexLock] = true
	isIdleInSynctest[waitReasonSyncRWMutexRLock] = true
	synctestRun(main)
}

// SwapSimulatedProcess moves the calling goroutine to process, and returns its previous one.
func SwapSimulatedProcess(process int32) int32 {
	gp := getg()
	gp.simulatedProcess, process = process, gp.simulatedProcess
	return process
}

// SetSimulatedWallClockOffset shifts time.Now in process, apart from its monotonic reading.
func SetSimulatedWallClockOffset(process int32, nanoseconds int64) {
	simulation.processes[process].wallClockOffset = nanoseconds
}

// SetSimulatedProcessPaused stops or resumes the scheduling of the goroutines of process.
func SetSimulatedProcessPaused(process int32, isPaused bool) {
	systemstack(func() {
		state := &simulation.processes[process]
		for state.isPaused = isPaused; !isPaused && !state.held.empty(); {
			ready(state.held.pop(), 0, false)
		}
	})
}

// drawSimulatedRandom is SplitMix64.
//
//go:linkname drawSimulatedRandom
func drawSimulatedRandom() uint64 {
	if getg().bubble == nil && getg() != getg().m.g0 {
		return rand()
	}
	simulation.randomState += 0x9e3779b97f4a7c15
	return peekSimulatedRandom()
}

// peekSimulatedRandom seeds maps and threads. It consumes nothing, because their number depends on the garbage
// collector, which empties weak caches.
//
//go:nosplit
func peekSimulatedRandom() uint64 {
	value := simulation.randomState
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func drawSelectIndex(caseCount uint32) uint32 {
	if getg().bubble == nil {
		return cheaprandn(caseCount)
	}
	return uint32(drawSimulatedRandom() % uint64(caseCount))
}

func readSimulatedTime(now int64) (seconds int64, nanoseconds int32, monotonic int64) {
	wall := now + simulation.processes[getg().simulatedProcess].wallClockOffset
	return wall / 1e9, int32(wall % 1e9), now
}

// trackSimulatedStatus follows each change of status in the bubble.
func trackSimulatedStatus(gp *g, status uint32, isBlocked bool) {
	switch {
	case gp == getg().m.g0: // runs a timer for the bubble's root
	case status == _Grunning:
		simulation.current.set(gp)
	case isBlocked && gp == simulation.current.ptr():
		simulation.current = 0
	}
}

// enqueueSimulated reports whether it has taken gp, which is runnable.
func enqueueSimulated(gp *g) bool {
	if gp.bubble == nil || gp == simulation.current.ptr() {
		return false
	}
	simulation.runnable[simulation.runnableCount].set(gp)
	simulation.runnableCount++
	return true
}

// dequeueSimulated draws the bubble's next goroutine, once the current one has blocked.
func dequeueSimulated() *g {
	for simulation.current == 0 && simulation.runnableCount > 0 {
		index := drawSimulatedRandom() % simulation.runnableCount
		gp := simulation.runnable[index].ptr()
		simulation.runnableCount--
		simulation.runnable[index] = simulation.runnable[simulation.runnableCount]
		process := &simulation.processes[gp.simulatedProcess]
		if !process.isPaused {
			return gp
		}
		process.held.pushBack(gp)
		casGToWaiting(gp, _Grunnable, waitReasonSleep)
	}
	return nil
}
