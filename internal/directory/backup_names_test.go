package directory_test

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cli/backup"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// copyAsTableReplica returns a directory for --names-from. SaveFromDisk reads only its owner and its modification time.
func copyAsTableReplica(t *testing.T, dataDirectory string, modifiedAt time.Time) string {
	namesDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(namesDirectory, table.DirectoryName), os.DirFS(dataDirectory)))
	require.NoError(t, filepath.WalkDir(namesDirectory, func(path string, _ fs.DirEntry, _ error) error { return os.Chtimes(path, modifiedAt, modifiedAt) }))
	return namesDirectory
}

func TestBackupIsDatedByAnOlderTableServerOfItsOwnSite(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		siteA, siteB := startCluster(t, newTestConfig(), 1, 2)
		siteA.nodes[0].openVolume()
		siteA.stopDirectory()
		siteB.stopDirectory()
		dataDirectory, owner := siteA.members[0].options.DataDirectory, siteA.network.NewClient(siteA.site, cluster.DirectoryRole).GetIdentity()
		stoppedAt := time.Now().Add(-72 * time.Hour).Truncate(time.Second)

		var file bytes.Buffer
		_, err := backup.SaveFromDisk(dataDirectory, []string{copyAsTableReplica(t, dataDirectory, stoppedAt)}, owner, &file)
		require.NoError(t, err)
		require.NoError(t, backup.AppendEnd(&file, nil))
		header, _, err := backup.Describe(&file)
		require.NoError(t, err)
		require.Equal(t, stoppedAt.UTC(), header.StartedAt)

		_, err = backup.SaveFromDisk(dataDirectory, []string{copyAsTableReplica(t, siteB.members[0].options.DataDirectory, stoppedAt)}, owner, io.Discard)
		require.ErrorContains(t, err, "belongs to")
	})
}
