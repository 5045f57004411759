package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

func TestSkippedNameSelectsOneSite(t *testing.T) {
	listing := protocol.ListStoreVolumesResponse{Volumes: []protocol.ListedVolume{{ID: cluster.NewVolumeID(backupKey.GetIncarnation(), 0), IsIntact: true}}}
	earlier := metadata.SyncRecords{SkippedStores: []metadata.SkippedStore{{Name: "a-0"}, {Name: "absent"}, {Name: "removed", IsSettled: true}}}
	restoreWithout := func(name string) (metadata.SyncRecords, error) {
		namesake := Store{Name: "a-0", Endpoint: cluster.Endpoint{Site: cluster.SiteB}}
		return tryRestore(t, earlier, listing, RestoreOptions{AddedStores: []Store{namesake}, SkippedStores: []string{name}})
	}
	_, err := restoreWithout("a-0")
	require.ErrorContains(t, err, "--skip-store a=a-0 or b=a-0")
	_, err = restoreWithout("typo")
	require.ErrorContains(t, err, `no node "typo"`)

	imported, err := restoreWithout("b=a-0")
	require.NoError(t, err)
	require.Len(t, imported.Volumes, 1)
	require.Equal(t, []metadata.SkippedStore{{Site: cluster.SiteB, Name: "a-0"}, {Name: "absent"}}, imported.SkippedStores)
}

func TestGatewayThatAnEarlierRestoreSkippedReplaysFromTheEarlierBackup(t *testing.T) {
	absent := metadata.SkippedStore{Name: metadata.SkippedGatewayPrefix + "absent"}
	earlier := []metadata.SkippedStore{absent, metadata.ReplayInterval{StartUnix: 100, EndUnix: 200}.EncodeRecord()}
	r := &restore{header: Header{StartedAt: time.Now()}, latestRecordUnix: time.Now().Unix(), earlierRecords: earlier, logProblems: map[string]string{}}
	records := r.listGatewayRecords(nil, nil)
	require.Equal(t, absent, records[0])
	require.Contains(t, r.logProblems, "a=absent")
	interval, _ := metadata.ParseReplayInterval(records[1])
	require.EqualValues(t, 100, interval.StartUnix)
	require.GreaterOrEqual(t, interval.EndUnix, r.latestRecordUnix)
}

func TestRestoreRefusesAnIncompleteListing(t *testing.T) {
	keyless := protocol.ListStoreVolumesResponse{Volumes: []protocol.ListedVolume{{ID: 1, IsIntact: true}}}
	for expected, listing := range map[string]protocol.ListStoreVolumesResponse{
		"without its disk /second": {RefusedDisks: []protocol.RefusedDisk{{Path: "/second"}}},
		`"a-1" answers`:            {Node: "a-1"},
		"--skip-keyless-volumes":   keyless,
	} {
		_, err := tryRestore(t, metadata.SyncRecords{}, listing, RestoreOptions{})
		require.ErrorContains(t, err, expected)
	}
	imported, err := tryRestore(t, metadata.SyncRecords{}, keyless, RestoreOptions{OmitsKeylessVolumes: true})
	require.NoError(t, err)
	require.Empty(t, imported.Volumes)
}
