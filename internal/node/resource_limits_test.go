package node

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestKnownBugLeastBudgetsExceedTheLeastMemoryLimit(t *testing.T) {
	config := DefaultConfig()
	config.MemoryLimit = MinMemoryLimit
	config.fitToMemory()
	budgets := config.Gateway.UploadMemory + config.Gateway.ReadMemory + config.Store.MaxPendingReadBytes + config.Store.MaxPendingAppendBytes + config.Jobs.DecodeMemory
	knownbug.ExpectFailure(t, "least-budgets-exceed-memory", func(t require.TestingT) { require.LessOrEqual(t, budgets, config.MemoryLimit) })
}
