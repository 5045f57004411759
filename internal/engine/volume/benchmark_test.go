package volume

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// These benchmarks use the real file system under TMPDIR.

// buildImageRecord returns a record whose content length is log-normal with a mean of 150 KB.
func buildImageRecord(random *rand.Rand, sequence int) []byte {
	const sigma = 0.8
	length := min(int(150_000*math.Exp(sigma*random.NormFloat64()-sigma*sigma/2)), needle.MaxContentLength)
	key := cluster.NeedleKey{Volume: testVolume, Sequence: cluster.Sequence(sequence)}
	return needletest.BuildRecord(key, testSalt, needletest.GenerateContent(uint64(sequence), length))
}

func buildImageRecords(count int) [][]byte {
	random, records := rand.New(rand.NewPCG(1, 2)), make([][]byte, count)
	for sequence := range records {
		records[sequence] = buildImageRecord(random, sequence)
	}
	return records
}

func measureCPUMicroseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

// BenchmarkAppend fills a write replica with images. Its CPU time leaves out the kernel's worker threads.
func BenchmarkAppend(b *testing.B) {
	records := buildImageRecords(2000)
	for _, batchLength := range []int{1, 4, 16} {
		b.Run(fmt.Sprintf("batch=%d", batchLength), func(b *testing.B) {
			disk, cpuBefore := NewDisk(vfs.OS{}, b.TempDir(), Options{}), measureCPUMicroseconds(b)
			for b.Loop() {
				c := createWriteReplica(b, disk, nil)
				for batch := range slices.Chunk(records, batchLength) {
					require.NoError(b, appendRecords(c, batch...))
				}
				b.SetBytes(c.GetState().AreaBytes)
				require.NoError(b, c.Remove())
			}
			b.ReportMetric((measureCPUMicroseconds(b)-cpuBefore)/float64(b.N*len(records)), "cpu-µs/needle")
		})
	}
}

// BenchmarkTryReadNeedle reads whole images from the page cache.
func BenchmarkTryReadNeedle(b *testing.B) {
	records := buildImageRecords(2000)
	c := createWriteReplica(b, NewDisk(vfs.OS{}, b.TempDir(), Options{}), records)
	requireRecords(b, c, records)
	random := rand.New(rand.NewPCG(3, 4))
	b.ReportAllocs()
	for b.Loop() {
		sequence := random.IntN(len(records))
		data, err := c.TryReadNeedle(cluster.Sequence(sequence), 0, len(records[sequence]))
		if err != nil {
			b.Fatal(err)
		}
		data.Release()
	}
}

// BenchmarkRebuildByScan opens 1 GiB of images without an index file. The scan bypasses the page cache, and so does
// the plain read that it is compared with.
func BenchmarkRebuildByScan(b *testing.B) {
	disk := NewDisk(vfs.OS{}, b.TempDir(), Options{})
	c, err := buildShard(b, disk, replicaInfo, buildImageRecords(7200))
	require.NoError(b, err)
	state := c.GetState()
	b.Run("scan", func(b *testing.B) {
		b.SetBytes(state.AreaBytes)
		for b.Loop() {
			require.NoError(b, vfs.OS{}.Remove(disk.getPath(c.getName(), IndexSuffix)))
			rebuilt, err := disk.Open(c.getName())
			require.NoError(b, err)
			require.Equal(b, state, rebuilt.GetState())
		}
	})
	b.Run("plain read", func(b *testing.B) {
		b.SetBytes(state.AreaBytes)
		for b.Loop() {
			for offset := int64(0); offset < state.AreaBytes; offset += backgroundTransferBytes {
				data, err := c.ReadRangeUncached(b.Context(), offset, backgroundTransferBytes, nil)
				require.NoError(b, err)
				data.Release()
			}
		}
	})
}

// BenchmarkMount opens shards that hold 50 million images in all, with their index files evicted from the page cache.
// Inodes stay cached. The data files are sparse, since a mount does not read them.
func BenchmarkMount(b *testing.B) {
	const needleCount, concurrency = 50_000_000, 32
	for _, shardCount := range []int{1600, 30_000} {
		b.Run(fmt.Sprintf("copies=%d", shardCount), func(b *testing.B) {
			directory := b.TempDir()
			disk := NewDisk(vfs.OS{}, directory, Options{})
			x := buildIndex(b, 0, slices.Repeat(buildImageRecords(333), 100)[:needleCount/shardCount])
			indexPaths := make([]string, shardCount)
			for number := range indexPaths {
				super := superblock{info: cluster.ShardInfo{Shard: cluster.ShardID(number), WriteReplica: true}}
				indexPaths[number] = disk.getPath(getInfoName(super.info), IndexSuffix)
				accessFile(b, indexPaths[number], vfs.Create, func(file vfs.File) error {
					return file.WriteAt(0, encodeIndexFile(super, &contents{index: x}))
				})
				accessFile(b, disk.getPath(getInfoName(super.info), DataSuffix), vfs.Create, func(file vfs.File) error {
					return file.Truncate(areaOffset + x.GetAreaBytes())
				})
			}
			syscall.Sync()
			shards := make([]*Shard, shardCount)
			heapBefore := measureHeapBytes()
			for b.Loop() {
				b.StopTimer()
				for _, path := range indexPaths {
					accessFile(b, path, vfs.ReadOnly, vfs.File.DropCache)
				}
				b.StartTimer()
				require.NoError(b, disk.RemovePartialFiles())
				names, err := disk.List()
				require.NoError(b, err)
				var group errgroup.Group
				group.SetLimit(concurrency)
				for number, name := range names {
					group.Go(func() (err error) {
						shards[number], err = disk.Open(name)
						return err
					})
				}
				require.NoError(b, group.Wait())
			}
			b.ReportMetric((measureHeapBytes()-heapBefore)/needleCount, "heap-B/needle")
			runtime.KeepAlive([]any{shards, indexPaths})
		})
	}
}

func accessFile(b *testing.B, path string, flags vfs.OpenFlags, access func(vfs.File) error) {
	file, err := vfs.OS{}.Open(path, flags)
	require.NoError(b, err)
	defer file.Close()
	require.NoError(b, access(file))
}

func measureHeapBytes() float64 {
	runtime.GC()
	runtime.GC() // the second cycle empties the buffer pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
