package faults

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// TrapAction is what happens at a chosen step of the creation of a shard.
type TrapAction string

// The actions of a trap.
const (
	TrapPowerLoss TrapAction = "power loss"
	TrapPause     TrapAction = "pause"
	// TrapDiskFull lasts until the plan changes.
	TrapDiskFull TrapAction = "disk full"
)

// trapStepCount counts the operations on unfinished shards since the trap was set.
var trapStepCount atomic.Int64

func injectDiskFault(operation vfs.Operation) error {
	plan := getPlan()
	if plan.Trap != "" && isUnfinishedShard(operation.Path) && trapStepCount.Add(1) == plan.TrapStep {
		triggerTrap(plan.Trap)
	}
	isTransfer := slices.Contains([]vfs.OperationKind{vfs.OpRead, vfs.OpWrite, vfs.OpSync, vfs.OpSyncDirectory}, operation.Kind)
	needsSpace := slices.Contains([]vfs.OperationKind{vfs.OpCreate, vfs.OpCreateDirectory, vfs.OpWrite, vfs.OpAllocate}, operation.Kind)
	if isTransfer {
		time.Sleep(plan.DiskDelay)
	}
	switch {
	case plan.IsFlashDead && strings.Contains(operation.Path+"/", "/flash/"):
		return syscall.EIO
	case operation.Kind == vfs.OpTryRead && (plan.DiskDelay > 0 || plan.DiskErrorRate > 0):
		return vfs.ErrWouldBlock
	case isTransfer && rand.Float64() < plan.DiskErrorRate:
		return syscall.EIO
	case needsSpace && isDiskFull(plan):
		return syscall.ENOSPC
	default:
		return nil
	}
}

// isUnfinishedShard excludes a file that was opened under its partial name and has since been renamed.
func isUnfinishedShard(path string) bool {
	if !strings.HasSuffix(path, volume.DataSuffix+vfs.PartialSuffix) {
		return false
	}
	_, err := os.Stat(strings.TrimSuffix(path, vfs.PartialSuffix))
	return err != nil
}

func isDiskFull(plan *Plan) bool {
	return plan.IsDiskFull || plan.Trap == TrapDiskFull && trapStepCount.Load() >= plan.TrapStep
}

func triggerTrap(action TrapAction) {
	_, _ = os.Stderr.WriteString("faults: trap triggered: " + string(action) + "\n")
	switch action {
	case TrapPowerLoss:
		unsyncedWrites.losePower()
	case TrapPause:
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
	}
}
