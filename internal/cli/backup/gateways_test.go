package backup

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRestoreReadsTheLogsFromTheLatestRecordOfAPostdatedBackup(t *testing.T) {
	savedAt := time.Now().Truncate(time.Second)
	page := metadata.SyncRecords{Volumes: []metadata.VolumeSyncRecord{{Volume: cluster.Volume{CreatedUnix: savedAt.Unix()}}}}
	var file bytes.Buffer
	require.NoError(t, writeFile(&file, Header{StartedAt: savedAt.Add(24 * time.Hour)}, func(writePage func(metadata.SyncRecords) error) error { return writePage(page) }))
	header, totals, err := Describe(&file)
	require.NoError(t, err)
	r := &restore{header: header, latestRecordUnix: totals.latestRecordUnix}
	require.Equal(t, savedAt.Add(-maxClockSkew).UnixMilli(), r.newLogRequest().SinceUnixMilli)
}

func TestGatewaysRaiseTheClusterVersionOfAnOlderBackup(t *testing.T) {
	r := &restore{header: Header{ClusterVersion: cluster.Version3}}
	r.addGatewayRecords(Store{}, protocol.GatewayRecords{ClusterVersion: cluster.Version3})
	require.Equal(t, cluster.Version3, r.header.ClusterVersion)
	r.addGatewayRecords(Store{}, protocol.GatewayRecords{Tenancy: metadata.TenancyRecords{Tenants: []metadata.Tenant{{ID: 1, Name: "shop"}}}})
	require.Equal(t, cluster.Version4, r.header.ClusterVersion, "version 3 would drop the tenant")
	r.addGatewayRecords(Store{}, protocol.GatewayRecords{ClusterVersion: cluster.Version5})
	require.Equal(t, cluster.Version5, r.header.ClusterVersion)
}

func TestGatewayLearnsThatTheOtherSiteHasLoggedItsRegistration(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		p := startDirectoryPair(t)
		gateway := p.startLoggingGateway(cluster.SiteA, "first")
		isLogged := func() bool {
			time.Sleep(10 * time.Second)
			p.heartbeatSenders[metadata.SkippedStore{Site: cluster.SiteA, Name: "first"}]()
			return gateway.response.IsRegistrationLogged
		}
		require.False(t, isLogged(), "site b has no gateway")
		peer := p.startLoggingGateway(cluster.SiteB, "second")
		time.Sleep(2 * time.Second)
		require.True(t, isLogged())
		page, err := peer.log.ReadRestorePage(protocol.ListGatewayRecordsRequest{IsRemovalLog: true, ListDeletesRequest: protocol.ListDeletesRequest{BeforeUnixMilli: math.MaxInt64}})
		require.NoError(t, err)
		require.Equal(t, "first", page.Registrations[0].Name)
	})
}
