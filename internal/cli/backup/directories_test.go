package backup

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// directoryPair is the real directories and name tables of a cluster without nodes.
type directoryPair struct {
	*tabletest.Pair
	t       *testing.T
	network *rpctest.Cluster
	// heartbeatSenders registers each gateway of startLoggingGateway.
	heartbeatSenders map[metadata.SkippedStore]func()
}

func startDirectoryPair(t *testing.T) directoryPair {
	network := rpctest.NewMemoryCluster(t)
	return directoryPair{Pair: tabletest.StartPair(t, network, 1), t: t, network: network, heartbeatSenders: map[metadata.SkippedStore]func(){}}
}

func (p directoryPair) newClient(callerSite, site cluster.Site) *rpc.DirectoryClient {
	return rpc.NewDirectoryClient(p.network.NewClient(callerSite, cluster.DirectoryRole), site, []string{p.Members[site][0].Address})
}

func (p directoryPair) saveBackup() []byte {
	var file bytes.Buffer
	own := p.newClient(cluster.SiteB, cluster.SiteB)
	totals, err := Save(p.t.Context(), own, p.newClient(cluster.SiteB, cluster.SiteA), &file)
	require.NoError(p.t, err)
	_, err = AppendNames(p.t.Context(), own, totals.ClusterVersion, &file)
	require.NoError(p.t, errors.Join(err, AppendEnd(&file, nil)))
	return file.Bytes()
}

// replaceDirectories takes steps 1 and 2 of the runbook.
func (p directoryPair) replaceDirectories() {
	p.StopSite(cluster.SiteB)
	p.BootstrapSite(cluster.SiteA)
	waittest.WaitUntil(p.t, "the new directory has a key", func() bool {
		status, err := callDirectory(p.t.Context(), protocol.GetSiteStatus, p.newClient(cluster.SiteB, cluster.SiteA), protocol.SiteStatusRequest{})
		return err == nil && status.Directory.Incarnation != 0
	})
}

func (p directoryPair) restoreBackup(file io.ReadSeeker) error {
	_, err := Restore(p.t.Context(), RestoreOptions{Lost: p.newClient(cluster.SiteB, cluster.SiteB), Target: p.newClient(cluster.SiteB, cluster.SiteA), File: file})
	return err
}

// interruptedFile fails at the end of the pass that imports the names, which follows the third seek.
type interruptedFile struct {
	io.ReadSeeker
	seekCount int
}

func (f *interruptedFile) Seek(offset int64, whence int) (int64, error) {
	f.seekCount++
	return f.ReadSeeker.Seek(offset, whence)
}

func (f *interruptedFile) Read(buffer []byte) (int, error) {
	byteCount, err := f.ReadSeeker.Read(buffer)
	if err != nil && f.seekCount == 3 {
		err = io.ErrClosedPipe
	}
	return byteCount, err
}

func TestRestoreDoesNotMixTheNamesOfTwoBackups(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p := startDirectoryPair(t)
		withoutNames := p.saveBackup()
		client := tabletest.NewClients(p.Pair)[cluster.SiteB]
		bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: "photos"})
		require.NoError(t, errors.Join(err, client.PutObject(t.Context(), bucket, names.Object{Name: "key"}, names.Condition{})))
		withNames := p.saveBackup()
		p.replaceDirectories()

		require.ErrorContains(t, p.restoreBackup(&interruptedFile{ReadSeeker: bytes.NewReader(withNames)}), "restore the names")
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(withoutNames)), "names of another backup")
		require.NoError(t, p.restoreBackup(bytes.NewReader(withNames)))
	})
}

func TestDirectoryRefusesTheBackupOfAnEarlierBuild(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		own := startDirectoryPair(t).newClient(cluster.SiteA, cluster.SiteA)
		waittest.WaitUntil(t, "the newest cluster version is committed", func() bool {
			status, err := callDirectory(t.Context(), protocol.GetSiteStatus, own, protocol.SiteStatusRequest{})
			return err == nil && status.Versions.Committed == cluster.NewestVersion
		})
		_, err := callDirectory(t.Context(), protocol.ScanSyncRecords, own, protocol.ScanSyncRecordsRequest{})
		require.ErrorContains(t, err, "its backup would be incomplete")
		require.NoError(t, protocol.ScanSyncRecordsRequest{}.CheckBuild(cluster.Version4))
	})
}

func TestRestoreKeepsTheAgeOfEachTombstone(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p := startDirectoryPair(t)
		header, _, err := Describe(bytes.NewReader(p.saveBackup()))
		require.NoError(t, err)
		const ageSeconds = 600
		page := metadata.SyncRecords{
			Tombstones:  state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: 1}, {Volume: 2}}).Tombstones,
			DeleteTimes: []int64{1, header.StartedAt.Unix() - ageSeconds},
		}
		var file bytes.Buffer
		err = writeFile(&file, header, func(writePage func(metadata.SyncRecords) error) error { return writePage(page) })
		require.NoError(t, errors.Join(err, AppendEnd(&file, nil)))
		p.StopSite(cluster.SiteA)
		p.StopSite(cluster.SiteB)
		time.Sleep(time.Hour)
		p.replaceDirectories()
		require.NoError(t, p.restoreBackup(bytes.NewReader(file.Bytes())))

		request := protocol.ScanSyncRecordsRequest{ScanPosition: metadata.ScanPosition{InTombstones: true}, NewestVersion: cluster.NewestVersion}
		restored, err := callDirectory(t.Context(), protocol.ScanSyncRecords, p.newClient(cluster.SiteA, cluster.SiteA), request)
		require.NoError(t, err)
		require.EqualValues(t, 1, restored.SyncRecords.DeleteTimes[0], "an undated tombstone")
		require.InDelta(t, time.Now().Unix()-ageSeconds, restored.SyncRecords.DeleteTimes[1], 10)
	})
}

func TestIncompleteBackupIsRestoredWithTheFlag(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, file := startDirectoryPair(t), new(bytes.Buffer)
		_, err := Save(t.Context(), p.newClient(cluster.SiteB, cluster.SiteB), p.newClient(cluster.SiteB, cluster.SiteA), file)
		require.NoError(t, errors.Join(err, AppendEnd(file, []string{"it may lack names"})))
		p.replaceDirectories()
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(file.Bytes())), "--accept-incomplete")
		_, err = Restore(t.Context(), RestoreOptions{
			Lost: p.newClient(cluster.SiteB, cluster.SiteB), Target: p.newClient(cluster.SiteB, cluster.SiteA), File: bytes.NewReader(file.Bytes()), AcceptsIncomplete: true,
		})
		require.NoError(t, err)
	})
}

func TestInterruptedRestoreDoesNotContinueWithAnotherChoiceOfPublicBuckets(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p := startDirectoryPair(t)
		client := tabletest.NewClients(p.Pair)[cluster.SiteB]
		bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: "photos", Settings: []byte(`{"public_acl":true}`)})
		require.NoError(t, errors.Join(err, client.PutObject(t.Context(), bucket, names.Object{Name: "key"}, names.Condition{})))
		file := p.saveBackup()
		p.replaceDirectories()

		_, err = Restore(t.Context(), RestoreOptions{
			Lost: p.newClient(cluster.SiteB, cluster.SiteB), Target: p.newClient(cluster.SiteB, cluster.SiteA),
			File: &interruptedFile{ReadSeeker: bytes.NewReader(file)}, KeepsPublicBuckets: true,
		})
		require.ErrorContains(t, err, "restore the names")
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(file)), "--keep-public-buckets")
	})
}
