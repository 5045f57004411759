package node

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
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
