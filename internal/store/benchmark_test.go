package store

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

var (
	needleCountFlag = flag.Int("needles", 1_000_000, "needles in BenchmarkColdStart, at 512 bytes of disk each")
	volumeCountFlag = flag.Int("volumes", 1600, "volumes in BenchmarkColdStart")
)

func newFixtureOnDisk(t testing.TB) *fixture {
	f := newFixture(t, t.TempDir())
	f.options.FS = vfs.OS{}
	f.options.Config.ReserveFraction = 0
	return f
}

func BenchmarkCachedRead(b *testing.B) {
	f := newFixtureOnDisk(b)
	f.startStore()
	f.createWriteReplica(1, 3)
	require.NoError(b, f.readNeedle(1, 2))
	for _, length := range []int{4 << 10, 150_000} {
		request := protocol.ReadRequest{Needle: cluster.NeedleKey{Volume: 1, Sequence: 2}, Length: length}
		b.Run(fmt.Sprintf("store/%d", length), func(b *testing.B) {
			measureParallel(b, func() (buffer.Ref, error) { return f.TryReadNeedle(request) })
		})
		b.Run(fmt.Sprintf("volume/%d", length), func(b *testing.B) {
			shard := f.ListShards(1)[0]
			measureParallel(b, func() (buffer.Ref, error) { return shard.TryReadNeedle(2, 0, length) })
		})
	}
}

func measureParallel(b *testing.B, read func() (buffer.Ref, error)) {
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			data, err := read()
			if err != nil {
				b.Error(err)
			}
			data.Release()
		}
	})
}

// BenchmarkColdStart measures the time from Open until every volume is served, with a quarter of the needles
// deleted and the files evicted from the page cache, and then the memory that the store holds. Eight volumes
// have no final index, as after a crash. Run 0 has no tombstone file.
//
//	go test ./internal/store -run '^$' -bench ColdStart -benchtime 1x -needles 50000000
func BenchmarkColdStart(b *testing.B) {
	const crashedVolumeCount = 8
	f := newFixtureOnDisk(b)
	f.startStore()
	f.stop()
	directory := filepath.Join(f.options.DiskPaths[0], volumesDirectoryName)
	files := volume.NewDisk(vfs.OS{}, directory, volume.Options{})
	needlesPerVolume := cluster.Sequence(*needleCountFlag / *volumeCountFlag)
	var group errgroup.Group
	group.SetLimit(8)
	for id := range cluster.VolumeID(*volumeCountFlag) {
		group.Go(func() error { return writeSmallNeedles(files, id, needlesPerVolume) })
		random := rand.New(rand.NewPCG(uint64(id), 0))
		var deleted []uint32
		for sequence := range uint32(needlesPerVolume) {
			if random.IntN(4) == 0 {
				deleted = append(deleted, sequence)
			}
		}
		f.directories[cluster.SiteA].deleteNeedles(id, deleted...)
	}
	require.NoError(b, group.Wait())

	for run := range 4 {
		for id := range cluster.VolumeID(crashedVolumeCount) {
			require.NoError(b, os.Remove(filepath.Join(directory, volume.Name{Volume: id, Shard: 1}.String()+volume.IndexSuffix)))
		}
		evictFiles(b, f.options.DiskPaths[0])
		f.Store, f.registry = nil, nil // frees the previous store before the baseline is taken
		heapBefore, residentBefore := measureMemory(b)
		startedAt := time.Now()
		f.startStore()
		f.waitUntilReady()
		startDuration := time.Since(startedAt)
		heap, resident := measureMemory(b)
		checkSampledNeedles(f, needlesPerVolume)
		f.stop()

		needleCount := float64(needlesPerVolume) * float64(*volumeCountFlag)
		b.Logf("run %d: %.0f needles, start %s, %.3f heap and %.3f resident bytes per needle", run, needleCount,
			startDuration.Round(time.Millisecond), float64(heap-heapBefore)/needleCount, float64(resident-residentBefore)/needleCount)
		b.ReportMetric(float64(startDuration), "ns/op")
	}
}

func buildSmallRecord(key cluster.NeedleKey) buffer.Ref {
	builder := needletest.NewRecordBuilder(fmt.Appendf(nil, "content of needle %d", key.Sequence), "")
	defer builder.Release()
	return builder.Bind(key, testSalt)
}

func writeSmallNeedles(files *volume.Disk, id cluster.VolumeID, needleCount cluster.Sequence) error {
	created, err := files.CreateWriteReplica(cluster.ShardInfo{Volume: id, Shard: 1, Salt: testSalt, WriteReplica: true})
	if err != nil {
		return err
	}
	var batch []buffer.Ref
	for sequence := range needleCount {
		batch = append(batch, buildSmallRecord(cluster.NeedleKey{Volume: id, Sequence: sequence}))
		if len(batch) < 8192 && sequence < needleCount-1 {
			continue
		}
		if err := created.Append(batch); err != nil {
			return err
		}
		for _, record := range batch {
			record.Release()
		}
		batch = batch[:0]
	}
	return created.Close()
}

func checkSampledNeedles(f *fixture, needlesPerVolume cluster.Sequence) {
	random := rand.New(rand.NewPCG(1, 0))
	for id := range cluster.VolumeID(*volumeCountFlag) {
		key := cluster.NeedleKey{Volume: id, Sequence: cluster.Sequence(random.IntN(int(needlesPerVolume)))}
		data, err := f.ReadNeedle(f.t.Context(), protocol.ReadRequest{Needle: key, Length: needle.Alignment})
		if f.directories[cluster.SiteA].getTombstones(id, 0).Contains(uint32(key.Sequence)) {
			require.ErrorIs(f.t, err, errcode.ErrDeleted)
			continue
		}
		require.NoError(f.t, err)
		require.Equal(f.t, buildSmallRecord(key).Bytes, data.Bytes)
		data.Release()
	}
}

func evictFiles(t testing.TB, directory string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := vfs.OS{}.Open(path, vfs.ReadOnly)
		if err != nil {
			return err
		}
		defer file.Close()
		return file.DropCache()
	}))
}

func measureMemory(t testing.TB) (heapBytes, residentBytes int64) {
	runtime.GC() // moves pooled buffers to the victim cache, which the next collection frees
	debug.FreeOSMemory()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	pageCounts, err := os.ReadFile("/proc/self/statm")
	require.NoError(t, err)
	_, err = fmt.Sscan(strings.Fields(string(pageCounts))[1], &residentBytes)
	require.NoError(t, err)
	return int64(statistics.HeapAlloc), residentBytes * int64(os.Getpagesize())
}
