package consensus_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/sys/panics"
)

func bootstrapSoleMember(t *testing.T) (dataDirectory string) {
	dataDirectory = t.TempDir()
	require.NoError(t, consensus.Bootstrap(nil, dataDirectory, soleMember.Name, []consensus.Member{soleMember}))
	return dataDirectory
}

// addCorruptTable writes a key to a table of its own, and flips a bit of its block.
func addCorruptTable(t *testing.T, dataDirectory string, key []byte) {
	database, err := pebble.Open(filepath.Join(dataDirectory, "state"), &pebble.Options{DisableAutomaticCompactions: true})
	require.NoError(t, err)
	require.NoError(t, database.Set(key, []byte("value"), pebble.Sync))
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "state", "*.sst"))
	require.NoError(t, err)
	table, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(t, err)
	table[10] ^= 1
	require.NoError(t, os.WriteFile(paths[len(paths)-1], table, 0o600))
}

func TestCorruptDatabaseEndsTheProcessAndPreventsItsStart(t *testing.T) {
	readKey := func(reader pebble.Reader) error { _, _, err := reader.Get([]byte("key")); return err }
	if dataDirectory := os.Getenv(dataDirectoryVariable); dataDirectory != "" {
		group := startSoleMember(t, dataDirectory)
		t.Log(panics.Catch("rpc", func() error { return group.View(readKey) }))
		return
	}
	t.Parallel()
	dataDirectory := bootstrapSoleMember(t)
	addCorruptTable(t, dataDirectory, []byte("key"))
	runUntilExit(t, dataDirectory, "", "the database is corrupt")
	_, err := consensus.Open(consensus.Options{Config: consensus.DefaultConfig(), DataDirectory: dataDirectory, Self: soleMember})
	require.ErrorContains(t, err, "an earlier process found the database corrupt")
	err = consensus.ReadStoppedMember(dataDirectory, func(member consensus.StoppedMember) error { return readKey(member.State) })
	require.ErrorContains(t, err, "checksum mismatch")
}

func TestRepeatedWriteErrorsEndTheProcess(t *testing.T) {
	if dataDirectory := os.Getenv(dataDirectoryVariable); dataDirectory != "" {
		writeUntilExit(t, dataDirectory, ".sst", syscall.EIO)
	}
	t.Parallel()
	runUntilExit(t, bootstrapSoleMember(t), ".sst", "cannot write the database")
}

func TestStoppedMemberIsReadOnAReadOnlyFileSystem(t *testing.T) {
	dataDirectory := bootstrapSoleMember(t)
	t.Run("write", func(t *testing.T) {
		_, err := startSoleMember(t, dataDirectory).Propose(t.Context(), []byte("key=value"))
		require.NoError(t, err)
	})
	writable := vfs.Default
	t.Cleanup(func() { vfs.Default = writable })
	vfs.Default = errorfs.Wrap(writable, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLock || operation.Kind == errorfs.OpCreate {
			return syscall.EROFS
		}
		return nil
	}))
	require.NoError(t, consensus.ReadStoppedMember(dataDirectory, func(member consensus.StoppedMember) error {
		require.NotEmpty(t, member.Owner)
		return nil
	}))
}
