package node

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestConnectionsLeaveDescriptorsFree(t *testing.T) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	config := DefaultConfig()
	config.fitToMemory()
	require.Equal(t, 256, config.Gateway.MaxConnections)
}

func sumLeastBudgets() units.Bytes {
	config := DefaultConfig()
	config.MemoryLimit = MinMemoryLimit
	config.fitToMemory()
	return config.Gateway.UploadMemory + config.Gateway.ReadMemory + config.Store.MaxPendingReadBytes + config.Store.MaxPendingAppendBytes + config.Jobs.DecodeMemory
}

func TestLeastBudgetsFitTheLeastMemoryLimit(t *testing.T) {
	require.LessOrEqual(t, sumLeastBudgets(), MinMemoryLimit)
}

func TestKnownBugRepairExceedsTheLeastMemoryLimit(t *testing.T) {
	const repairBytes = cluster.DataFragments * needle.MaxContentLength
	knownbug.ExpectFailure(t, "least-budgets-exceed-memory", func(t require.TestingT) { require.LessOrEqual(t, sumLeastBudgets()+repairBytes, MinMemoryLimit) })
}
