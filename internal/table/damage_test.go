package table_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func hasDiscardedTable(member *tabletest.Member) bool {
	_, err := member.Disk.Stat(filepath.Join(member.DataDirectory, table.DirectoryName+".discarded"))
	return err == nil
}

func (f *fixture) awaitAllRows(member *tabletest.Member) {
	waittest.WaitUntil(f.t, "the member has all rows again", func() bool {
		status := member.Table.GetStatus()
		return status != nil && status.Problem == "" && status.RowCount == int64(len(f.expectedETags))+1
	})
}

// corruptManifest takes a stopped member.
func (f *fixture) corruptManifest(member *tabletest.Member) {
	directory := filepath.Join(member.DataDirectory, table.DirectoryName, "state")
	fileNames, err := member.Disk.List(directory)
	require.NoError(f.t, err)
	for _, name := range slices.DeleteFunc(fileNames, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }) {
		require.NoError(f.t, member.Disk.Remove(filepath.Join(directory, name)))
	}
}

func TestMemberThatCannotOpenItsTableRejoinsIfTheOthersFormAQuorum(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		f.writeNames(7)
		members := f.Members[cluster.SiteA]
		f.StopSite(cluster.SiteA)
		f.corruptManifest(members[0])
		members[0].Start()
		members[1].Start()
		time.Sleep(time.Minute)
		require.False(t, hasDiscardedTable(members[0]))
		members[2].Start()
		f.awaitAllRows(members[0])
		require.True(t, hasDiscardedTable(members[0]))
	})
}

func TestSiteStatusDescribesTheGroupIfOnlyTheLeadersTableHasStopped(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		f.StopSite(cluster.SiteA)
		var failingMember atomic.Pointer[tabletest.Member]
		for _, member := range f.Members[cluster.SiteA] {
			member.WrapDisk = func(disk vfs.FS) vfs.FS {
				return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if strings.Contains(op.Path, "/table") && failingMember.Load() == member {
						return syscall.EIO
					}
					return nil
				}))
			}
		}
		failingMember.Store(f.Members[cluster.SiteA][0])
		f.StartSite(cluster.SiteA)
		for f.getStatus(cluster.SiteA).Directory.Leader != failingMember.Load().Name {
			leaderName := f.getStatus(cluster.SiteA).Directory.Leader
			leader := f.Members[cluster.SiteA][slices.IndexFunc(f.Members[cluster.SiteA], func(member *tabletest.Member) bool { return member.Name == leaderName })]
			leader.Stop()
			time.Sleep(10 * time.Second)
			leader.Start()
			time.Sleep(10 * time.Second)
		}
		time.Sleep(10 * time.Second)
		require.Contains(t, failingMember.Load().Table.GetStatus().Problem, "has stopped")
		status := f.getStatus(cluster.SiteA)
		require.Empty(t, status.Directory.Table.Problem)
		require.EqualValues(t, 1, status.Directory.Table.RowCount)
		require.Contains(t, fmt.Sprint(status.Warnings), "has stopped")
	})
}

func TestLeaderThatCannotReadItsTableRejoins(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		f.writeNames(7)
		time.Sleep(outboxTrimDelay) // repeated pushes would fill the cache
		f.StopSite(cluster.SiteA)
		var failingMember atomic.Pointer[tabletest.Member]
		for _, member := range f.Members[cluster.SiteA] {
			member.WrapDisk = func(disk vfs.FS) vfs.FS {
				return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					isTableRead := op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/table/state/") && filepath.Ext(op.Path) == ".sst"
					// Only the blocks of rows are that far into a file, and no cache has them after the restart.
					if isTableRead && op.Offset > 10_000 && failingMember.Load() == member && !hasDiscardedTable(member) {
						return syscall.EIO
					}
					return nil
				}))
			}
		}
		f.StartSite(cluster.SiteA)
		f.AwaitService()
		time.Sleep(10 * time.Second)
		leaderName := f.getStatus(cluster.SiteA).Directory.Leader
		leader := f.Members[cluster.SiteA][slices.IndexFunc(f.Members[cluster.SiteA], func(member *tabletest.Member) bool { return member.Name == leaderName })]
		failingMember.Store(leader)
		for index := 1; index < 150 && !hasDiscardedTable(leader); index++ {
			// The name stays as it is, but the write reads its row.
			_ = f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: fmt.Sprint("name-", index)}, names.Condition{IfETag: "other"})
			time.Sleep(500 * time.Millisecond)
		}
		require.True(t, hasDiscardedTable(leader))
		f.awaitAllRows(leader)
		f.AwaitService()
		f.writeNames(3)
	})
}
