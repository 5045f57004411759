package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestRecordCacheServesAppendedAndPopularNeedles(t *testing.T) {
	const needleCount = 5
	f := newFixture(t, "/disk")
	f.options.Config.CacheSize = minCacheSize
	f.startStore()
	o := f.createWriteReplica(1, 2)
	o.sendRecords(needleCount - 2)
	require.NoError(t, o.awaitOutcome())
	countDiskReads := func() float64 {
		before := f.getCounter("haystore_store_disk_reads_total")
		for sequence := range cluster.Sequence(needleCount) {
			require.NoError(t, f.readNeedle(1, sequence))
		}
		return f.getCounter("haystore_store_disk_reads_total") - before
	}
	require.Zero(t, countDiskReads())

	f.ReportBadNeedle(cluster.NeedleKey{Volume: 1, Sequence: 3})
	require.Equal(t, 1.0, countDiskReads(), "a reported needle is read from the disk again")

	f.restartAfterPowerLoss()
	f.waitUntilReady()
	require.Equal(t, float64(needleCount), countDiskReads())
	f.waitUntil("every needle is promoted", func() bool { return countDiskReads() == 0 })
}

func TestRecordCacheOmitsAnAppendThatFailed(t *testing.T) {
	f := newFixture(t, "/disk")
	f.options.Config.CacheSize = minCacheSize
	f.startStore()
	o := f.createWriteReplica(1, 1)
	f.failOperations(vfs.OpSync, o.getPath(""))
	o.sendRecords(1)
	require.Error(t, o.awaitOutcome())
	require.Error(t, f.readNeedle(1, 1))
}

func TestLimitCacheSize(t *testing.T) {
	config := DefaultConfig()
	require.Equal(t, config.CacheSize, config.LimitCacheSize(1024*units.GiB))
	require.Equal(t, units.GiB, config.LimitCacheSize(3*units.GiB))
	require.Equal(t, 128*units.MiB, config.LimitCacheSize(448*units.MiB))
	require.Zero(t, config.LimitCacheSize(380*units.MiB))
}
