// Package faults injects disk, network and clock faults inside a process under test. Only the test build of the
// binary links it.
package faults

import (
	"encoding/json"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// PlanVariable names the environment variable with the path of a process's plan.
const PlanVariable = "FAULT_PLAN"

// PollInterval is how often a process reads its plan.
const PollInterval = 50 * time.Millisecond

// Plan is the faults that one process currently suffers.
type Plan struct {
	// DiskDelay is added to each read, write and sync.
	DiskDelay time.Duration
	// DiskErrorRate is the probability that a read, write or sync fails with EIO.
	DiskErrorRate float64
	// IsDiskFull makes every operation that needs space fail with ENOSPC.
	IsDiskFull bool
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

// Save replaces the plan at path atomically.
func (p Plan) Save(path string) error {
	content, err := json.Marshal(p)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

var (
	currentPlan atomic.Pointer[Plan]
	startOnce   sync.Once
)

// getPlan returns the current plan, which is read-only.
func getPlan() *Plan {
	startOnce.Do(func() {
		currentPlan.Store(&Plan{})
		if path := os.Getenv(PlanVariable); path != "" {
			loadPlan(path)
			go func() {
				for range time.Tick(PollInterval) {
					loadPlan(path)
				}
			}()
		}
	})
	return currentPlan.Load()
}

// loadPlan treats a missing file as a plan without faults.
func loadPlan(path string) {
	var plan Plan
	if content, err := os.ReadFile(path); err == nil {
		if err := json.Unmarshal(content, &plan); err != nil {
			panic(err)
		}
	}
	if plan.IsPowerLost {
		unsyncedWrites.losePower()
	}
	if plan.Trap == "" {
		trapStepCount.Store(0)
	}
	currentPlan.Store(&plan)
}
