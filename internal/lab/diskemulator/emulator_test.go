package diskemulator

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSyncedAppendsPayForTheJournal(t *testing.T) {
	if os.Geteuid() != 0 || unix.Access("/dev/fuse", unix.W_OK) != nil || unix.Access("/dev/loop-control", unix.W_OK) != nil {
		t.Skip("needs root, FUSE and loop devices")
	}
	// A mount namespace that another test creates would copy the mounts of a shared one, and keep the disk in use.
	const namespaceVariable = "DISKEMULATOR_HAS_MOUNT_NAMESPACE"
	if os.Getenv(namespaceVariable) == "" {
		child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), namespaceVariable+"=1"), &unix.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "--- PASS: "+t.Name())
		return
	}
	directory := Directory(t.TempDir())
	emulator, err := Mount(t.Context(), directory, []Disk{{Name: "hard", Size: MinDiskSize}})
	require.NoError(t, err)
	defer func() { require.NoError(t, emulator.Unmount()) }()

	const appendCount = 20
	path := filepath.Join(directory.GetMountPoint("hard"), "log")
	_, err = runProgram(t.Context(), "dd", "if=/dev/urandom", "of="+path, "bs=148k", "count=20", "oflag=direct,dsync")
	require.NoError(t, err)
	usage, err := directory.ReadUsage("hard")
	require.NoError(t, err)
	require.GreaterOrEqual(t, usage[JournalWrite].TransferCount, int64(appendCount))
	require.Greater(t, usage.SumCauses(SmallWrite, JournalWrite).BusyTime, appendCount*15*time.Millisecond, "time of the model, not of the clock")

	require.ErrorIs(t, directory.SetState("broken", "hard"), unix.EINVAL)
	require.NoError(t, directory.SetState(Dead, "hard"))
	_, err = runProgram(t.Context(), "dd", "if="+path, "of=/dev/null", "iflag=direct")
	require.Error(t, err)
}

func TestMountRefusesBadDisks(t *testing.T) {
	for _, disk := range []Disk{{Name: "first", Size: MinDiskSize}, {Name: "../up", Size: MinDiskSize}, {Name: "small", Size: 1}} {
		_, err := Mount(t.Context(), Directory(t.TempDir()), []Disk{{Name: "first", Size: MinDiskSize}, disk})
		require.ErrorContains(t, err, disk.Name)
	}
}
