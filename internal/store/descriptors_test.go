package store

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestStoreServesMoreShardsThanItHasDescriptors(t *testing.T) {
	const descriptorLimit, childVariable = 96, "HAYSTORE_TEST_DESCRIPTOR_CHILD"
	if os.Getenv(childVariable) == "" {
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}))
	f := newFixture(t, t.TempDir())
	f.options.FS = vfs.OS{}
	f.startStore()
	for id := range cluster.VolumeID(descriptorLimit) {
		f.createWriteReplica(id+1, 1).closeAndAwaitReport()
	}
	for id := range cluster.VolumeID(descriptorLimit) {
		require.NoError(t, f.readNeedle(id+1, 0))
	}
}
