package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestNoFlippedBitInAnIdentityFileChangesTheDiskID(t *testing.T) {
	for _, name := range identityFileNames {
		for bit := range 8 * len(pinnedIdentity) {
			memory := vfs.NewMemory()
			require.NoError(t, writeDiskLayout(memory, "/", identityFileNames, []byte(pinnedIdentity)))
			damaged := []byte(pinnedIdentity)
			damaged[bit/8] ^= 1 << (bit % 8)
			require.NoError(t, vfs.WriteFileAtomically(memory, "/"+name, damaged))
			locked, err := lockDisk(memory, "/", pinnedOwner, nil)
			require.NoError(t, err, "%q", damaged)
			require.EqualValues(t, 0xabc, locked.id, "%q", damaged)
			requireIdentityFiles(t, memory)
		}
	}
}

func requireIdentityFiles(t *testing.T, memory *vfs.Memory) {
	for _, name := range identityFileNames {
		contents, err := vfs.ReadFile(memory, "/"+name)
		require.NoError(t, err)
		require.Equal(t, pinnedIdentity, string(contents))
	}
}

func TestIdentityOfTheFirstReleaseGetsAChecksum(t *testing.T) {
	memory := vfs.NewMemory()
	unchecked := `{"format_version":1,"cluster":"c0ffee","site":"b","disk":"0000000000000abc"}` + "\n"
	require.NoError(t, vfs.WriteFileAtomically(memory, "/"+identityFileName, []byte(unchecked)))
	_, err := lockDisk(memory, "/", pinnedOwner, nil)
	require.NoError(t, err)
	requireIdentityFiles(t, memory)
}

func TestDiskWithoutAnIntactIdentityServesItsShards(t *testing.T) {
	f := startFixture(t)
	f.createWriteReplica(1, 1)
	f.stop()
	f.writeFile("/disk", identityFileName, "")
	require.NoError(t, f.memory.Remove("/disk/"+identityBackupFileName))
	f.startStore()
	require.Len(t, f.fetchInventory(), 1)
	require.NoError(t, f.readNeedle(1, 0))
}

func TestDiskThatRefusesEveryWriteOpensAndServes(t *testing.T) {
	f := startFixture(t)
	f.createWriteReplica(1, 1)
	f.stop()
	require.NoError(t, f.memory.Remove("/disk/"+identityBackupFileName))
	f.setHook(func(operation vfs.Operation) error {
		if slices.Contains([]vfs.OperationKind{vfs.OpWrite, vfs.OpSync, vfs.OpSyncDirectory, vfs.OpCreateDirectory, vfs.OpRemove, vfs.OpRename}, operation.Kind) {
			return syscall.EROFS
		}
		return nil
	})
	f.startStore()
	require.Len(t, f.fetchInventory(), 1)
	require.NoError(t, f.readNeedle(1, 0))
	f.waitUntil("the disk takes no volumes", func() bool { return f.getDiskReport().Failed })
}

func TestStaleCloneInTheSameNodeHidesNoShard(t *testing.T) {
	f := startFixture(t)
	id := f.getDiskReport().Disk
	f.createWriteReplica(1, 1)
	f.stop()
	f.writeFile("/clone", identityFileName, string(encodeDiskIdentity(f.options.Directory.Client.GetIdentity(), id)))
	f.options.DiskPaths = []string{"/clone", "/disk"}
	f.startStore()
	f.waitUntilReady()
	require.NoError(t, f.readNeedle(1, 0))
	for _, disk := range f.ListDisks() {
		require.ErrorContains(t, disk.checkWritable(), "another disk has too")
	}
	second := f.exchangeHeartbeat(protocol.HeartbeatResponse{}).Disks[1]
	require.NotEqual(t, id, second.Disk)
	require.Equal(t, id, second.ClaimedID)
}

func TestMissingDiskDirectoryIsReportedAndNotCreated(t *testing.T) {
	f := newFixture(t, "/disk")
	f.missingPaths = []string{"/unmounted"}
	f.startStore()
	require.NotContains(t, f.listFiles("/"), "unmounted")
	refused := f.exchangeHeartbeat(protocol.HeartbeatResponse{}).RefusedDisks
	require.Len(t, refused, 1)
	require.Contains(t, refused[0].Reason, "mount the disk")
}

// mountedFS shows the paths below mountPoint as another file system.
type mountedFS struct {
	vfs.FS
	mountPoint string
}

func (m mountedFS) GetUsage(path string) (vfs.Usage, error) {
	usage, err := m.FS.GetUsage(path)
	if strings.HasPrefix(path, m.mountPoint) {
		usage.Device = 1
	}
	return usage, err
}

func TestEmptyMountPointIsNotFormatted(t *testing.T) {
	f := newFixture(t, "/srv/disk")
	f.options.RegistryPath, f.options.FS = "/data/disks.json", mountedFS{f.memory, "/srv/disk"}
	f.startStore()
	f.stop()
	registry, err := vfs.ReadFile(f.memory, f.options.RegistryPath)
	require.NoError(t, err)

	f.memory, f.options.FS = vfs.NewMemory(), nil
	f.writeFile("/data", "disks.json", string(registry))
	_, err = f.openStore()
	require.ErrorContains(t, err, "nothing is mounted at /srv/disk")
	require.Empty(t, f.listFiles("/srv/disk"))

	f.options.FS = mountedFS{f.memory, "/srv/disk"}
	f.startStore()
	f.createWriteReplica(1, 1)
}

func FuzzParseRegistry(f *testing.F) {
	f.Add(encodeRegistry(map[string]registryEntry{"/srv/disk/haystore": {MountPoint: "/srv/disk"}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entries, err := parseRegistry(encoded)
		require.Equal(t, err == nil, entries != nil)
	})
}

// A process may end before it has synced the first identity file's entry, and the next one lose power during the second file.
func TestInterruptedFormatIsRepeated(t *testing.T) {
	for _, name := range identityFileNames {
		f := newFixture(t, "/disk")
		f.writeFile("/disk", name+vfs.PartialSuffix, "")
		f.startStore()
		f.waitUntilReady()
	}
}
