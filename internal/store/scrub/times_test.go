package scrub

import (
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestBuildCountsAsAScrubAcrossRestarts(t *testing.T) {
	const period = time.Hour
	builtAt := time.UnixMilli(1_800_000_000_000)
	times := scrubTimes{7: scrubTimes{}.getVerificationTime(7, builtAt, builtAt.Add(time.Minute), period).UnixMilli()}
	require.Equal(t, builtAt, times.getVerificationTime(7, time.Time{}, builtAt.Add(period/2), period))
}

func TestShardsWithoutACredibleTimeFallDueEvenly(t *testing.T) {
	const day, dayCount = 24 * time.Hour, 30
	now, random := time.Unix(1_800_000_000, 0), rand.New(rand.NewPCG(1, 1))
	var countsByAge [dayCount]int
	for range 1000 * dayCount {
		id := cluster.ShardID(random.Uint64())
		fromWrongClock := scrubTimes{id: now.Add(day).UnixMilli()}
		countsByAge[now.Sub(fromWrongClock.getVerificationTime(id, time.Time{}, now, dayCount*day))/day]++
	}
	for _, count := range countsByAge {
		require.InEpsilon(t, 1000, count, 0.15)
	}
}

func TestScrubFileFormatIsPinned(t *testing.T) {
	require.Equal(t, "4853430222110000000000006655000000000000be053c69", hex.EncodeToString(scrubTimes{0x1122: 0x5566}.encode()))
}

func FuzzParseScrubTimes(f *testing.F) {
	f.Add(scrubTimes{1: 2, 3: 4}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if times, err := parseScrubTimes(encoded); err == nil {
			parsed, err := parseScrubTimes(times.encode())
			require.NoError(t, err)
			require.Equal(t, times, parsed)
		}
	})
}

func TestSavedTimesAreLoadedUnlessDamaged(t *testing.T) {
	scrubber, disk := NewScrubber(Options{Logger: slog.New(slog.DiscardHandler)}), &store.Disk{FS: vfs.NewMemory()}
	const path = "/" + store.ScrubFileName
	saved := scrubTimes{1: 2, 3: 4}
	require.NoError(t, vfs.WriteFileAtomically(disk.FS, path, saved.encode()))
	require.Equal(t, saved, scrubber.loadScrubTimes(disk, path))
	require.NoError(t, vfs.WriteFileAtomically(disk.FS, path, saved.encode()[:scrubEntrySize]))
	require.Empty(t, scrubber.loadScrubTimes(disk, path))
}
