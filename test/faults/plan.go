// Package faults injects disk, network and clock faults inside a process under test. Only the test build of the
// binary links it.
package faults

import (
	"encoding/json"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// PlanVariable names the environment variable with the path of a process's plan.
const PlanVariable = "FAULT_PLAN"

// Plan is the faults that one process currently suffers.
type Plan struct {
	// DiskDelay is added to each read, write and sync.
	DiskDelay time.Duration
	// DiskErrorRate is the probability that a read, write or sync fails with EIO.
	DiskErrorRate float64
	// IsDiskFull makes every operation that needs space fail with ENOSPC.
	IsDiskFull bool
	// FlashBytes, unless zero, is the size of the flash disk. IsFlashDead makes every operation on it fail with EIO.
	FlashBytes  int64
	IsFlashDead bool
	// IsPowerLost makes the process discard its unsynced writes and kill itself.
	IsPowerLost bool
	// Trap, if set, triggers at the TrapStep-th disk operation on unfinished shards, such as the output of jobs.
	Trap     TrapAction
	TrapStep int64

	// BlockedSends and BlockedReceives hold RPC addresses. They act on the connections that this process opens.
	BlockedSends, BlockedReceives []string
	// DelayedReceives holds the RPC addresses from which each read takes ReceiveDelay longer.
	DelayedReceives []string
	ReceiveDelay    time.Duration

	// SuspendedTime is added to the lease clock, and must not decrease while the process runs.
	SuspendedTime time.Duration
	// WallClockOffset is added to the wall clock.
	WallClockOffset time.Duration
}

// mapRevision returns the number of changes to the plan at path, in memory that all processes share.
func mapRevision(path string) (revision *atomic.Uint64, unmap func() error, _ error) {
	const revisionSize = 8
	file, err := os.OpenFile(path+".revision", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	if err := file.Truncate(revisionSize); err != nil {
		return nil, nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, revisionSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, nil, err
	}
	return (*atomic.Uint64)(unsafe.Pointer(&memory[0])), func() error { return syscall.Munmap(memory) }, nil
}

// Save replaces the plan at path atomically. Its process uses the new plan from then on, however little CPU time it gets.
func (p Plan) Save(path string) error {
	content, err := json.Marshal(p)
	if err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(path+".new", content, 0o600), os.Rename(path+".new", path)); err != nil {
		return err
	}
	revision, unmap, err := mapRevision(path)
	if err != nil {
		return err
	}
	revision.Add(1)
	return unmap()
}

// planFile caches the plan at path until its revision changes.
type planFile struct {
	path           string
	savedRevision  *atomic.Uint64
	loadedRevision atomic.Uint64
	plan           atomic.Pointer[Plan]
	loadMutex      sync.Mutex
}

func openPlanFile(path string) *planFile {
	f := &planFile{path: path, savedRevision: new(atomic.Uint64)}
	if path != "" {
		var err error
		if f.savedRevision, _, err = mapRevision(path); err != nil {
			panic(err)
		}
	}
	f.loadPlan()
	return f
}

var getProcessPlanFile = sync.OnceValue(func() *planFile { return openPlanFile(os.Getenv(PlanVariable)) })

// getPlan returns the current plan of this process, which is read-only.
func getPlan() *Plan { return getProcessPlanFile().getPlan() }

func (f *planFile) getPlan() *Plan {
	if f.savedRevision.Load() != f.loadedRevision.Load() {
		f.loadPlan()
	}
	return f.plan.Load()
}

// loadPlan treats a missing file as a plan without faults.
func (f *planFile) loadPlan() {
	f.loadMutex.Lock()
	defer f.loadMutex.Unlock()
	revision := f.savedRevision.Load()
	var plan Plan
	if content, err := os.ReadFile(f.path); err == nil {
		if err := json.Unmarshal(content, &plan); err != nil {
			panic(err)
		}
	}
	if plan.IsPowerLost {
		go unsyncedWrites.losePower() // the caller may be within a disk operation
	}
	if plan.Trap == "" {
		trapStepCount.Store(0)
	}
	f.plan.Store(&plan)
	f.loadedRevision.Store(revision)
}
