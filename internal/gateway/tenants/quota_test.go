package tenants

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestQuotaIsUnknownBeforeTheFirstSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.RecordClusterVersion(cluster.Version4)
		require.ErrorIs(t, f.CheckQuota(cluster.DefaultTenant, 1), ErrNoLease)
		f.own.records.Store(newRecords(0))
		time.Sleep(time.Minute)
		require.NoError(t, f.CheckQuota(cluster.DefaultTenant, 1))
	})
}

func TestDefaultTenantsSettingsAreUnknownBeforeTheFirstSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.ErrorIs(t, f.AwaitFirstSync(), ErrNoLease)
		f.RecordClusterVersion(cluster.Version4 - 1)
		require.NoError(t, f.AwaitFirstSync())
		f.RecordClusterVersion(cluster.Version4)
		require.ErrorIs(t, f.AwaitFirstSync(), ErrNoLease)
		f.own.records.Store(newRecords(0))
		time.Sleep(time.Minute)
		require.NoError(t, f.AwaitFirstSync())
	})
}

func TestReadsStopWaitingForTheFirstSyncAfterATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.ErrorIs(t, f.AwaitFirstSync(), ErrNoLease)
		start := time.Now()
		require.ErrorIs(t, f.AwaitFirstSync(), ErrNoLease)
		require.Zero(t, time.Since(start))

		time.Sleep(time.Minute)
		f.own.records.Store(newRecords(0))
		require.ErrorIs(t, f.AwaitFirstSync(), ErrNoLease)
		time.Sleep(syncInterval)
		require.NoError(t, f.AwaitFirstSync(), "a read that does not wait still requests a sync")
	})
}
