package restorelog

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func newReplicatedLog(version cluster.Version, replicate ReplicateFunc) (own *logFixture, recordDelete func() error) {
	own = newLogFixture(vfs.NewMemory())
	own.SetReplication(replicate)
	(&Replayer{Log: own.Log}).HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: version})
	return own, func() error {
		return own.RecordDeletes(Entry{Time: time.Now(), Status: http.StatusNoContent}, []objectid.ID{{Needle: cluster.NeedleKey{Volume: 1}, MediaCode: 1}})
	}
}

func TestDeleteIsLoggedByTwoGatewaysAndFailsWithoutAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := newLogFixture(vfs.NewMemory())
		defer peer.Flush()
		own, recordDelete := newReplicatedLog(cluster.Version5, func(ctx context.Context, lines protocol.LogLines) error {
			time.Sleep(100 * time.Millisecond)
			_, err := peer.AppendReplicatedLines(ctx, lines)
			return err
		})
		requireDurableCounts := func(expected [2]int) {
			for index, log := range []*logFixture{own, peer} {
				count, err := log.restartAfterPowerLoss().countDeletes()
				require.NoError(t, err)
				require.Equal(t, expected[index], count)
			}
		}
		require.NoError(t, recordDelete())
		requireDurableCounts([2]int{1, 1})

		own.isDiskFull.Store(true)
		require.NoError(t, recordDelete())
		requireDurableCounts([2]int{1, 2})

		peer.isDiskFull.Store(true)
		require.ErrorContains(t, recordDelete(), "no gateway can write the delete log")
		own.isDiskFull.Store(false)
		require.NoError(t, recordDelete())
	})
}

func TestSilentGatewaysDelayADeleteByAtMostTheSyncTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		awaitCancellation := func(ctx context.Context, _ protocol.LogLines) error {
			<-ctx.Done()
			return ctx.Err()
		}
		_, recordDelete := newReplicatedLog(cluster.Version5, awaitCancellation)
		start := time.Now()
		require.NoError(t, recordDelete())
		require.Equal(t, logSyncTimeout, time.Since(start))

		own, recordDelete := newReplicatedLog(cluster.Version4, awaitCancellation)
		own.isDiskFull.Store(true)
		require.NoError(t, recordDelete(), "the other gateways may lack the method")
	})
}

func TestOwnEntrySufficesOnlyOnceTheRegistrationIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var replicaErr error
		own, recordDelete := newReplicatedLog(cluster.Version6, func(context.Context, protocol.LogLines) error { return replicaErr })
		start := time.Now()
		require.NoError(t, recordDelete(), "another gateway has the entry")
		require.Less(t, time.Since(start), logSyncTimeout)

		replicaErr = errors.New("injected failure")
		require.ErrorContains(t, recordDelete(), "the registration of this gateway")

		time.AfterFunc(2*time.Second, func() {
			(&Replayer{Log: own.Log}).HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{ClusterVersion: cluster.Version6, IsRegistrationLogged: true})
		})
		require.NoError(t, recordDelete())
	})
}

func TestMalformedReplicatedLinesAreRefused(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		for _, request := range []protocol.LogLines{{LogName: "../deletes", Lines: []byte("\n")}, {LogName: "deletes", Lines: []byte("{")}} {
			_, err := newLogFixture(vfs.NewMemory()).AppendReplicatedLines(t.Context(), request)
			require.ErrorContains(t, err, "LogName")
		}
	})
}

func TestOnlyARestoreReadsTheDeletesOfTheOtherSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for peerSite, expectedCount := range map[string]int{"a": 1, "b": 0} {
			peer := newLogFixture(vfs.NewMemory())
			own, recordDelete := newReplicatedLog(cluster.Version5, func(ctx context.Context, lines protocol.LogLines) error {
				_, err := peer.AppendReplicatedLines(ctx, lines)
				return err
			})
			own.Site, peer.Site = "a", peerSite
			require.NoError(t, recordDelete())
			request := protocol.ListDeletesRequest{BeforeUnixMilli: time.Now().UnixMilli() + 1}
			ids, _, err := peer.ListDeletes(request)
			require.NoError(t, err)
			require.Len(t, ids, expectedCount)
			page, err := peer.ReadRestorePage(protocol.ListGatewayRecordsRequest{ListDeletesRequest: request})
			require.NoError(t, err)
			require.Len(t, page.Deleted, 1)
		}
	})
}
