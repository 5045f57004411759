package volume

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestLifecycleOnRealFileSystem(t *testing.T) {
	records := buildMixedRecords()
	disk := NewDisk(vfs.OS{}, t.TempDir(), Options{})
	writeReplica := createWriteReplica(t, disk, records)
	requireRecords(t, writeReplica, records)
	requireIntact(t, writeReplica)
	replica, err := buildShard(t, disk, replicaInfo, buildCompactedRecords())
	require.NoError(t, err)
	require.NoError(t, replica.PatchNeedle(2, records[2]))
	require.NoError(t, errors.Join(writeReplica.Close(), replica.Close()))

	names, err := disk.List()
	require.NoError(t, err)
	require.Equal(t, []Name{getInfoName(writeReplicaInfo), getInfoName(replicaInfo)}, names)
	for number, expected := range [][][]byte{records, buildCompactedRecords()} {
		require.NoError(t, vfs.OS{}.Remove(disk.getPath(names[number], IndexSuffix)))
		c, err := disk.Open(names[number])
		require.NoError(t, err)
		requireRecords(t, c, expected)
		requireIntact(t, c)
		size, err := vfs.OS{}.GetSize(c.getDataPath())
		require.NoError(t, err)
		require.Equal(t, c.GetState().SizeBytes, size)
		require.NoError(t, c.Remove())
	}
}

func TestAppendIsOneWriteAndOneSyncAndReadIsOneRead(t *testing.T) {
	records := buildMixedRecords()
	var log operationLog
	c := createWriteReplica(t, NewDisk(vfs.WithHook(vfs.NewMemory(), log.record), testDirectory, Options{}), records[:1])
	_, err := c.TryReadNeedle(0, 0, 1)
	require.ErrorIs(t, err, ErrWouldBlock, "opening the file could block")
	requireRecords(t, c, records[:1])

	log.operations = nil
	require.NoError(t, appendRecords(c, records[1:]...))
	blocking, err := c.ReadNeedle(8, 65_000, 70_000)
	require.NoError(t, err)
	require.Equal(t, records[8][65_000:135_000], blocking.Bytes)
	cached, err := c.TryReadNeedle(8, 3, 5)
	require.NoError(t, err)
	require.Equal(t, records[8][3:8], cached.Bytes)
	_, err = c.ReadNeedle(8, 0, 0)
	require.NoError(t, err)
	var kinds []vfs.OperationKind
	for _, operation := range log.operations {
		kinds = append(kinds, operation.Kind)
	}
	require.Equal(t, []vfs.OperationKind{vfs.OpWrite, vfs.OpSync, vfs.OpRead, vfs.OpTryRead}, kinds)
}

func TestReadsAreBoundedByIndex(t *testing.T) {
	records := buildMixedRecords()
	c := createWriteReplica(t, NewDisk(vfs.NewMemory(), testDirectory, Options{}), records)
	length := len(records[0])
	for _, span := range [][2]int{{-1, 1}, {0, -1}, {0, length + 1}, {length, 1}, {math.MaxInt, 1}, {1, math.MaxInt}, {math.MinInt, math.MinInt}} {
		_, err := c.ReadNeedle(0, span[0], span[1])
		require.ErrorIs(t, err, ErrOutOfRange, "%v", span)
		_, err = c.TryReadNeedle(0, span[0], span[1])
		require.ErrorIs(t, err, ErrOutOfRange, "%v", span)
	}
	_, err := c.ReadRange(-1, 1)
	require.ErrorIs(t, err, ErrOutOfRange)
	_, err = c.ReadRangeUncached(t.Context(), 0, MaxReadBytes+1, nil)
	require.ErrorIs(t, err, ErrOutOfRange)
}

func TestRawRangesAreExtendedWithZeros(t *testing.T) {
	records := buildMixedRecords()
	c := mountShard(t, createClosedShard(t, replicaInfo, records), replicaInfo)
	area := bytes.Join(records, nil)
	extended := append(area, make([]byte, 20_000)...) //nolint:gocritic // area is not appended to again
	for _, offset := range []int{0, 4097, len(area) - 9000, len(area) - 1, len(area), len(area) + 5} {
		cached, err := c.ReadRange(int64(offset), 9000)
		require.NoError(t, err)
		uncached, err := c.ReadRangeUncached(t.Context(), int64(offset), 9000, nil)
		require.NoError(t, err)
		require.Equal(t, extended[offset:offset+9000], cached.Bytes)
		require.Equal(t, cached.Bytes, uncached.Bytes)
		cached.Release()
		uncached.Release()
	}
}

func TestRunsCoverEveryNeedleOnce(t *testing.T) {
	records := buildCompactedRecords()
	c := mountShard(t, createClosedShard(t, replicaInfo, records), replicaInfo)
	for _, maxBytes := range []int{0, 10_000, 100_000, math.MaxInt} {
		for first := cluster.Sequence(0); int(first) < len(records); {
			run, err := c.ReadRun(t.Context(), first, math.MaxUint32, maxBytes, transferInPages)
			require.NoError(t, err)
			require.True(t, len(run.Data.Bytes) <= maxBytes || run.End == first+1)
			for ; first < run.End; first++ {
				record, err := run.GetRecord(first)
				require.Equal(t, records[first] == nil, errors.Is(err, ErrDropped))
				require.True(t, bytes.Equal(records[first], record))
			}
			_, err = run.GetRecord(run.End)
			require.ErrorIs(t, err, ErrNotCovered)
			run.Data.Release()
		}
	}
}

func TestAppendRefusesRecordsOutOfSequence(t *testing.T) {
	records := buildMixedRecords()
	for _, batch := range [][][]byte{{records[2]}, {records[0]}, {records[1], records[1]}, {records[1], records[2][:512]}, {nil}} {
		c := createWriteReplica(t, NewDisk(vfs.NewMemory(), testDirectory, Options{}), records[:1])
		require.ErrorIs(t, appendRecords(c, batch...), ErrCorrupt)
		require.ErrorIs(t, appendRecords(c, records[1]), ErrAppendsEnded)
		require.NoError(t, c.EndAppends())
		requireRecords(t, c, records[:1])
	}
}

func TestExistingShardIsNeverCreatedAgain(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	disk := NewDisk(memory, testDirectory, Options{})
	require.NoError(t, createWriteReplica(t, disk, records).Close())
	_, err := disk.CreateWriteReplica(writeReplicaInfo)
	require.ErrorIs(t, err, fs.ErrExist)
	requireRecords(t, mountShard(t, memory, writeReplicaInfo), records)
}

func TestForeignFilesAreIgnored(t *testing.T) {
	memory := vfs.NewMemory()
	paths := []string{"/identity.partial", "/notes.idx", "/1-2.vol", "/0123456789ABCDEF-0000000000000001.vol"}
	for _, path := range paths {
		require.NoError(t, vfs.WriteFileAtomically(memory, path, nil))
	}
	disk := NewDisk(memory, testDirectory, Options{})
	require.NoError(t, disk.RemovePartialFiles())
	names, err := disk.List()
	require.NoError(t, err)
	require.Empty(t, names)
	requireFiles(t, memory, paths...)
}

func TestVerifyFindsDamageAndPatchesRepairIt(t *testing.T) {
	records := buildCompactedRecords()
	memory := createClosedShard(t, replicaInfo, records)
	dataPath := getFilePath(replicaInfo, DataSuffix)
	flipBit(t, memory, dataPath, 20)
	c := mountShard(t, memory, replicaInfo)
	flipBit(t, memory, dataPath, areaOffset+getRecordOffset(records, 3)-1) // padding
	flipBit(t, memory, dataPath, areaOffset+getRecordOffset(records, 8)+100_000)
	flipBit(t, memory, dataPath, areaOffset+getRecordOffset(records, 9)+10)
	flipBit(t, memory, getFilePath(replicaInfo, IndexSuffix), 150)

	report, err := c.Verify(t.Context(), transferInPages)
	require.NoError(t, err)
	require.Equal(t, []cluster.Sequence{2, 8, 9}, report.BadNeedles)
	require.ErrorContains(t, report.MetadataErr, "superblock")
	require.ErrorContains(t, report.MetadataErr, "index file")
	require.NoError(t, c.PatchNeedle(2, records[2]))
	decoded := bytes.Join(records[8:10], nil)
	require.ErrorIs(t, c.PatchRange(0, decoded), ErrCannotPatch)
	require.NoError(t, c.PatchRange(getRecordOffset(records, 8), decoded))
	requireIntact(t, mountShard(t, memory.CloneAfterPowerLoss(0, 0), replicaInfo))
}

func TestVerifyReportsOnlyUnreadableNeedles(t *testing.T) {
	records := buildCompactedRecords()
	badSector, readErr := areaOffset+getRecordOffset(records, 8)+50_000, syscall.EIO
	c := mountShard(t, vfs.WithHook(createClosedShard(t, replicaInfo, records), func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead && operation.Offset <= badSector && badSector < operation.Offset+operation.Length {
			return readErr
		}
		return nil
	}), replicaInfo)
	report, err := c.Verify(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, []cluster.Sequence{8}, report.BadNeedles)
	readErr = syscall.ENOMEM
	_, err = c.Verify(t.Context(), nil)
	require.ErrorIs(t, err, syscall.ENOMEM)
}

// countingFS counts open files.
type countingFS struct {
	vfs.FS
	openCount atomic.Int32
}

type countedFile struct {
	vfs.File
	openCount *atomic.Int32
}

func (c *countingFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := c.FS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	c.openCount.Add(1)
	return countedFile{file, &c.openCount}, nil
}

func (f countedFile) Close() error {
	f.openCount.Add(-1)
	return f.File.Close()
}

func TestDescriptorsAreBoundedAndOutliveRemovalOnlyForReadsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxOpenFiles = 3
		records := buildRecords(1000)
		fileSystem := &countingFS{FS: vfs.NewMemory()}
		disk := NewDisk(fileSystem, testDirectory, Options{Handles: NewHandleCache(maxOpenFiles)})
		shards := make([]*Shard, 10)
		for number := range shards {
			var err error
			shards[number], err = buildShard(t, disk, cluster.ShardInfo{Volume: testVolume, Shard: cluster.ShardID(number), Salt: testSalt}, records)
			require.NoError(t, err)
			requireRecords(t, shards[number], records)
		}
		synctest.Wait()
		require.EqualValues(t, maxOpenFiles, fileSystem.openCount.Load())

		var readers sync.WaitGroup
		for reader := range 8 {
			readers.Go(func() {
				for attempt := range 2000 {
					c := shards[(reader+attempt)%len(shards)]
					if reader == 0 && attempt >= 1000 {
						assert.NoError(t, c.Remove())
					}
					if data, err := c.ReadNeedle(0, 0, len(records[0])); !errors.Is(err, ErrClosed) {
						assert.NoError(t, err)
						assert.True(t, bytes.Equal(records[0], data.Bytes))
						data.Release()
					}
				}
			})
		}
		readers.Wait()
		synctest.Wait()
		require.Zero(t, fileSystem.openCount.Load())
		requireFiles(t, fileSystem)
	})
}

func TestReadsDoNotWaitForBlockedAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		records := buildMixedRecords()
		var resume chan struct{}
		c := createWriteReplica(t, NewDisk(vfs.WithHook(vfs.NewMemory(), func(operation vfs.Operation) error {
			if operation.Kind == vfs.OpSync && resume != nil {
				<-resume
			}
			return nil
		}), testDirectory, Options{}), records[:3])
		resume = make(chan struct{})
		go func() { assert.NoError(t, appendRecords(c, records[3:]...)) }()
		synctest.Wait()
		requireRecords(t, c, records[:3])
		close(resume)
		synctest.Wait()
		requireRecords(t, c, records)
	})
}
