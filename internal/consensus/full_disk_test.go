package consensus_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/consensustest"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// These variables make the test binary run a member, in which writes to the files with a suffix fail.
const (
	dataDirectoryVariable = "FULL_DISK_DATA_DIRECTORY"
	failingSuffixVariable = "FULL_DISK_FAILING_SUFFIX"
)

var soleMember = consensus.Member{Name: "sole", Address: "127.0.0.1:0"}

// startSoleMember runs a group of one until the test ends, and returns once it leads.
func startSoleMember(t *testing.T, dataDirectory string) *consensus.Group {
	authority, err := identity.NewAuthority("0123456789abcdef")
	require.NoError(t, err)
	pair, err := authority.IssueKeyPair(cluster.SiteA, cluster.DirectoryRole)
	require.NoError(t, err)
	credentials, err := identity.NewCredentials(authority.Certificate, pair)
	require.NoError(t, err)
	group, err := consensus.Open(consensus.Options{
		Config: consensustest.NewConfig(), DataDirectory: dataDirectory, Self: soleMember, StateMachine: &mapMachine{},
		Client: rpc.NewClient(rpc.Options{Credentials: credentials}), Logger: slog.Default(),
	})
	require.NoError(t, err)
	exited := make(chan error)
	go func() { exited <- group.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, errors.Join(<-exited, group.Close())) })
	_, err = group.AwaitLeadership(t.Context())
	require.NoError(t, err)
	return group
}

// writeUntilExit prints each acknowledged key. The log has space for ten, and no table has any.
func writeUntilExit(t *testing.T, dataDirectory, failingSuffix string, writeErr error) {
	var acknowledgedCount atomic.Int64
	vfs.Default = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSelected := operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, failingSuffix)
		if isSelected && (failingSuffix == ".sst" || acknowledgedCount.Load() >= 10) {
			return writeErr
		}
		return nil
	}))
	group := startSoleMember(t, dataDirectory)
	for ; ; acknowledgedCount.Add(1) {
		key := fmt.Sprint("key-", acknowledgedCount.Load())
		_, err := group.Propose(t.Context(), []byte(key+"="+strings.Repeat("v", 16<<10)))
		require.NoError(t, err)
		fmt.Println(key)
	}
}

// runUntilDiskIsFull returns the keys that a process acknowledged.
func runUntilDiskIsFull(t *testing.T, dataDirectory, failingSuffix string) []string {
	return runUntilExit(t, dataDirectory, failingSuffix, "no space left on the disk of data_dir")
}

// runUntilExit runs the test in a process that has to log expectedMessage and exit with status 1.
func runUntilExit(t *testing.T, dataDirectory, failingSuffix, expectedMessage string) []string {
	ctx, cancel := context.WithTimeout(t.Context(), consensustest.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), dataDirectoryVariable+"="+dataDirectory, failingSuffixVariable+"="+failingSuffix)
	var log bytes.Buffer
	command.Stderr = &log
	output, err := command.Output()
	require.EqualError(t, err, "exit status 1", "%.1000s", &log)
	require.Contains(t, log.String(), expectedMessage)
	return strings.Fields(string(output))
}

func TestFullDiskEndsTheProcessAndLosesNothing(t *testing.T) {
	if dataDirectory := os.Getenv(dataDirectoryVariable); dataDirectory != "" {
		writeUntilExit(t, dataDirectory, os.Getenv(failingSuffixVariable), syscall.ENOSPC)
	}
	t.Parallel()
	dataDirectory := t.TempDir()
	require.NoError(t, consensus.Bootstrap(nil, dataDirectory, soleMember.Name, []consensus.Member{soleMember}))
	acknowledged := runUntilDiskIsFull(t, dataDirectory, ".log")
	require.Len(t, acknowledged, 10)

	// A start writes the log to a table, which fails while an incomplete snapshot fills the disk.
	stagingDirectory := filepath.Join(dataDirectory, "snapshot")
	require.NoError(t, os.Mkdir(stagingDirectory, 0o700))
	require.Empty(t, runUntilDiskIsFull(t, dataDirectory, ".sst"))
	require.NoDirExists(t, stagingDirectory)

	require.NoError(t, startSoleMember(t, dataDirectory).View(func(reader pebble.Reader) error {
		for _, key := range acknowledged {
			_, closer, err := reader.Get([]byte(key))
			require.NoError(t, err, key)
			require.NoError(t, closer.Close())
		}
		return nil
	}))
}
