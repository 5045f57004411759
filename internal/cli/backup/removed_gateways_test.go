package backup

import (
	"bytes"
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/restorelog"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

const problemRemovedGateway = "it was removed with its logs, and the backup may predate that"

func (p directoryPair) removeAddedGateway(site cluster.Site) error {
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Second) // the gateways send no further heartbeat
	defer cancel()
	_, err := callDirectory(ctx, protocol.RemoveNode, p.NewDirectoryClients(site)[site], protocol.RemoveNodeRequest{Name: "added"})
	delete(p.heartbeatSenders, metadata.SkippedStore{Site: site, Name: "added"})
	return err
}

func TestRestoreKeepsOrReportsTheWritesThatRemovedGatewaysLogged(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, client, bucket := startLoggingPair(t)
		earlierFile := p.saveBackup()
		for site := range cluster.Site(2) {
			p.startLoggingGateway(site, "added")
			gateways[site].isDown.Store(true) // makes the added gateway log the write
		}
		time.Sleep(2 * time.Second) // the directories' samples of gateways expire
		require.NoError(t, client.PutObject(t.Context(), bucket, names.Object{Name: "created"}, names.Condition{}))
		for site := range cluster.Site(2) {
			gateways[site].isDown.Store(false)
			require.NoError(t, p.removeAddedGateway(site))
		}
		p.startLoggingGateway(cluster.SiteA, "added") // reuses the name, with an empty data_dir
		laterFile := p.saveBackup()

		client, totals := p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(laterFile)})
		require.Contains(t, listETags(t, client, bucket), "created")
		require.Empty(t, totals.LogProblems)

		p.replaceDirectories()
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(earlierFile)), "gateway b=added: "+problemRemovedGateway)
		_, totals = p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(earlierFile), AcceptsIncomplete: true})
		require.Equal(t, map[string]string{"a=added": problemRemovedGateway, "b=added": problemRemovedGateway}, totals.LogProblems, "the warnings about deletes")
	})
}

func TestRestoreKeepsTheDeletesThatOnlyTheBackupHas(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, client, bucket := startLoggingPair(t)
		ctx := t.Context()
		albums, err := client.CreateBucket(ctx, names.Bucket{Name: "albums"})
		require.NoError(t, errors.Join(err, client.PutObject(ctx, albums, names.Object{Name: "deleted"}, names.Condition{}),
			client.PutObject(ctx, bucket, names.Object{Name: "deleted"}, names.Condition{})))
		for site := range cluster.Site(2) {
			p.startLoggingGateway(site, "added")
			gateways[site].isDown.Store(true) // makes the added gateway log the deletes
		}
		time.Sleep(2 * time.Second) // the directories' samples of gateways expire
		require.NoError(t, errors.Join(client.DeleteObject(ctx, bucket, "deleted", names.Condition{}),
			client.DeleteObject(ctx, albums, "deleted", names.Condition{}), client.DeleteBucket(ctx, albums)))
		for site := range cluster.Site(2) {
			gateways[site].isDown.Store(false)
			require.NoError(t, p.removeAddedGateway(site))
		}

		client, totals := p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(p.saveBackup())})
		require.Empty(t, totals.NameLogProblems)
		require.Empty(t, listETags(t, client, bucket))
		_, err = client.GetBucket(ctx, "albums")
		require.ErrorIs(t, err, names.ErrBucketNotFound)
	})
}

func TestRemovalOfAGatewayFailsUntilAGatewayOfEitherSiteLogsIt(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, _, _ := startLoggingPair(t)
		file := p.saveBackup()
		p.startLoggingGateway(cluster.SiteA, "added")
		for _, gateway := range gateways {
			gateway.isDown.Store(true)
		}
		require.ErrorContains(t, p.removeAddedGateway(cluster.SiteA), "no gateway has logged that")
		gateways[cluster.SiteB].isDown.Store(false)
		require.NoError(t, p.removeAddedGateway(cluster.SiteA))
		gateways[cluster.SiteA].isDown.Store(false)
		p.replaceDirectories()
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(file)), "gateway a=added: "+problemRemovedGateway)
	})
}

func TestBackupFollowsOnlyTheRemovalsThatItsDirectoriesHadCommitted(t *testing.T) {
	earlier, current, later := cluster.GenerateKey(cluster.SiteA), cluster.GenerateKey(cluster.SiteA), cluster.GenerateKey(cluster.SiteA)
	unlisted := cluster.GenerateKey(cluster.SiteB)
	header := Header{Keys: []cluster.Key{earlier, current, unlisted}}
	header.Cursors[cluster.SiteA].Incarnation, header.Cursors[cluster.SiteA].Version = current.GetIncarnation(), 10
	for removal, expected := range map[protocol.GatewayRemoval]bool{
		{Incarnation: earlier.GetIncarnation(), Version: 20}: true,
		{Incarnation: current.GetIncarnation(), Version: 10}: true,
		{Incarnation: current.GetIncarnation(), Version: 11}: false,
		{Incarnation: later.GetIncarnation(), Version: 1}:    false,
		{Incarnation: unlisted.GetIncarnation(), Version: 1}: false,
	} {
		require.Equal(t, expected, header.followsRemoval(removal), removal)
	}
}

func TestNewDataDirectoryLeavesAGapOnlyAfterAnEarlierBackup(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, _, _ := startLoggingPair(t)
		earlierFile := p.saveBackup()
		gateway := p.startLoggingGateway(cluster.SiteA, "added")
		gateway.log.DetectNewDirectory()
		gateway.log.RecordPredecessor(time.Now().Unix(), gateway.response.Mark)
		laterFile := p.saveBackup()
		time.Sleep(time.Second)

		_, totals := p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(laterFile)})
		require.Empty(t, totals.LogProblems)
		p.replaceDirectories()
		p.heartbeatSenders[metadata.SkippedStore{Site: cluster.SiteA, Name: "added"}]()
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(earlierFile)), "lost them with its data_dir")
	})
}

func TestGapOfARebuildEndsBeforeTheNextBackupUnlessTheGatewayWasReplaced(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, _, _ := startLoggingPair(t)
		header, _, err := Describe(bytes.NewReader(p.saveBackup()))
		require.NoError(t, err)
		// A directory without a volume does not count as rebuilt.
		page := metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{{Volume: cluster.Volume{ID: cluster.NewVolumeID(header.Keys[0].GetIncarnation(), 0)}, Sealed: true}}}
		var earlierFile bytes.Buffer
		err = writeFile(&earlierFile, header, func(writePage func(metadata.SyncRecords) error) error { return writePage(page) })
		require.NoError(t, errors.Join(err, AppendEnd(&earlierFile, nil)))
		p.restoreAndAcceptLoss(RestoreOptions{File: bytes.NewReader(earlierFile.Bytes())})
		time.Sleep(time.Minute)
		laterHeader, _, err := Describe(bytes.NewReader(p.saveBackup()))
		require.NoError(t, err)

		hasGapAfter := func(gateway *loggingGateway, backup Header) bool {
			page, err := gateway.log.ReadRestorePage(protocol.ListGatewayRecordsRequest{
				ListDeletesRequest: protocol.ListDeletesRequest{BeforeUnixMilli: math.MaxInt64, BackupCursors: backup.listIncludedCursors()},
			})
			require.NoError(t, err)
			return page.LogProblem != ""
		}
		startGateway := func(name string, afterFirstResponse ...func()) *loggingGateway {
			gateway := p.startLoggingGateway(cluster.SiteA, name)
			for _, run := range afterFirstResponse { // the gateway gets only the next response
				run()
				p.heartbeatSenders[metadata.SkippedStore{Site: cluster.SiteA, Name: name}]()
			}
			gateway.log.DetectNewDirectory()
			(&restorelog.Replayer{Log: gateway.log}).HandleHeartbeat(protocol.HeartbeatRequest{}, gateway.response)
			time.Sleep(time.Second)
			return gateway
		}
		added := startGateway("added")
		require.False(t, hasGapAfter(added, laterHeader))
		require.True(t, hasGapAfter(added, header))
		require.True(t, hasGapAfter(startGateway("added"), laterHeader), "a second data_dir of that name")

		restartLeader := func() {
			p.StopSite(cluster.SiteA)
			p.StartSite(cluster.SiteA)
			p.AwaitService()
		}
		require.False(t, hasGapAfter(startGateway("lost-response", func() {}), laterHeader))
		require.False(t, hasGapAfter(startGateway("lost-leader", restartLeader), laterHeader))
		require.True(t, hasGapAfter(startGateway("lost-leader", restartLeader), laterHeader), "a second data_dir of that name")
	})
}

func TestNextLeaderTellsAGatewayOfItsPredecessor(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, _, _ := startLoggingPair(t)
		first := p.startLoggingGateway(cluster.SiteA, "first")
		p.startLoggingGateway(cluster.SiteA, "replaced")
		replacement := p.startLoggingGateway(cluster.SiteA, "replaced")
		p.StopSite(cluster.SiteA)
		p.StartSite(cluster.SiteA)
		for range 2 {
			for _, sendHeartbeat := range p.heartbeatSenders {
				sendHeartbeat()
			}
			require.Zero(t, *first.response.PredecessorUnix)
			require.NotZero(t, *replacement.response.PredecessorUnix)
		}
	})
}

func TestRestoreReportsALaterGatewayThatNoVolumeMapHas(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, _, _, _ := startLoggingPair(t)
		p.startLoggingGateway(cluster.SiteB, "added")
		time.Sleep(2 * time.Second)
		require.NoError(t, p.removeAddedGateway(cluster.SiteB))
		file := p.saveBackup()
		gateway := p.startLoggingGateway(cluster.SiteB, "added")
		time.Sleep(2 * time.Second)
		gateway.isDown.Store(true)
		p.replaceDirectories()
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(file)), "gateway b=added was not read")
		gateway.isDown.Store(false)
		require.NoError(t, p.restoreBackup(bytes.NewReader(file)))
	})
}

func TestBackupWithoutTheOtherSiteExpectsOnlyTheGatewaysOfItsCurrentDirectory(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p, gateways, _, _ := startLoggingPair(t)
		p.startLoggingGateway(cluster.SiteA, "replaced").isDown.Store(true)
		time.Sleep(2 * time.Second)
		p.BootstrapSite(cluster.SiteA)
		p.heartbeatSenders[metadata.SkippedStore{Site: cluster.SiteA, Name: "gateway-a"}]()
		time.Sleep(time.Minute)
		p.StopSite(cluster.SiteA)
		file := p.saveBackup()

		p.replaceDirectories()
		gateways[cluster.SiteA].isDown.Store(true)
		require.ErrorContains(t, p.restoreBackup(bytes.NewReader(file)), "gateway a=gateway-a was not read")
		gateways[cluster.SiteA].isDown.Store(false)
		require.NoError(t, p.restoreBackup(bytes.NewReader(file)))
	})
}
