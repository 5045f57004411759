package volume

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// createClosedShard returns a file system that holds one closed shard of records.
func createClosedShard(t testing.TB, info cluster.ShardInfo, records [][]byte) *vfs.Memory {
	memory := vfs.NewMemory()
	disk := NewDisk(memory, testDirectory, Options{})
	if info.WriteReplica {
		require.NoError(t, createWriteReplica(t, disk, records).Close())
		return memory
	}
	_, err := buildShard(t, disk, info, records)
	require.NoError(t, err)
	return memory
}

// operationLog records the operations that pass through its hook.
type operationLog struct {
	mutex      sync.Mutex
	operations []vfs.Operation
}

func (l *operationLog) record(operation vfs.Operation) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operations = append(l.operations, operation)
	return nil
}

func (l *operationLog) sumOperations(kind vfs.OperationKind, suffix string) (count int, byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, operation := range l.operations {
		if operation.Kind == kind && strings.Contains(operation.Path, suffix) {
			count, byteCount = count+1, byteCount+operation.Length
		}
	}
	return count, byteCount
}

// Failure kind 11.
func TestDamagedIndexFileIsRebuiltExactly(t *testing.T) {
	edits := map[string]func([]byte) []byte{
		"empty":       func([]byte) []byte { return nil },
		"cut short":   func(contents []byte) []byte { return contents[:len(contents)-9] },
		"bad version": func(contents []byte) []byte { contents[3] ^= 2; return contents },
		"bad offset":  func(contents []byte) []byte { contents[len(contents)-20] ^= 1; return contents },
		"of another copy": func([]byte) []byte {
			return encodeIndexFile(superblock{info: cluster.ShardInfo{Shard: 99, WriteReplica: true}, version: 1}, &contents{index: buildIndex(t, 0, nil)})
		},
	}
	for info, records := range map[cluster.ShardInfo][][]byte{
		writeReplicaInfo: buildMixedRecords(), replicaInfo: buildCompactedRecords(), getFragmentInfo(1): buildCompactedRecords()[3:9], getFragmentInfo(2): nil,
	} {
		for description, edit := range edits {
			memory, path := createClosedShard(t, info, records), getFilePath(info, IndexSuffix)
			expected, err := vfs.ReadFile(memory, path)
			require.NoError(t, err)
			editFile(t, memory, path, edit)
			requireIntact(t, mountShard(t, memory, info))
			rebuilt, err := vfs.ReadFile(memory, path)
			require.NoError(t, err)
			require.Equal(t, expected, rebuilt, description)
		}
	}
}

// Failure kind 11: the index points past the end of the data.
func TestShortDataFileYieldsBadNeedlesThatCanBePatched(t *testing.T) {
	records := buildCompactedRecords()
	for _, isIndexLost := range []bool{false, true} {
		memory := createClosedShard(t, replicaInfo, records)
		editFile(t, memory, getFilePath(replicaInfo, DataSuffix), func(contents []byte) []byte {
			return contents[:areaOffset+getRecordOffset(records, 9)+100]
		})
		if isIndexLost {
			require.NoError(t, memory.Remove(getFilePath(replicaInfo, IndexSuffix)))
			// The scan cannot tell that needle 11 was dropped, so it errs on the side of bad.
			requireRecords(t, mountShard(t, memory, replicaInfo), records, 9, 10, 11)
			continue
		}
		c := mountShard(t, memory, replicaInfo)
		requireRecords(t, c, records, 9, 10)
		require.NoError(t, c.PatchNeedle(9, records[9]))
		require.NoError(t, c.PatchNeedle(10, records[10]))
		requireRecords(t, mountShard(t, memory, replicaInfo), records)
	}
}

// Failure kind 12.
func TestScanReportsDamageAsBadNeedlesAndPatchesRestoreTheFile(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		records := buildRecords(rapid.SliceOfN(rapid.IntRange(0, 4000), 2, 200).Draw(r, "lengths")...)
		info := rapid.SampledFrom([]cluster.ShardInfo{writeReplicaInfo, replicaInfo}).Draw(r, "info")
		memory := createClosedShard(t, info, records)
		extents := mountShard(t, memory, info).GetIndex()
		dataFile, err := vfs.ReadFile(memory, getFilePath(info, DataSuffix))
		require.NoError(r, err)
		area := dataFile[areaOffset:][:extents.GetAreaBytes()]
		damagedLength := len(area)
		if info.WriteReplica {
			damagedLength -= len(records[len(records)-1]) // nothing would tell the last record from a torn append
		}
		damaged := slices.Clone(area)
		for range rapid.IntRange(1, 5).Draw(r, "damageCount") {
			start := rapid.IntRange(0, damagedLength-1).Draw(r, "start")
			copy(damaged[start:damagedLength], needletest.GenerateContent(999, rapid.IntRange(1, 20_000).Draw(r, "length")))
		}
		var expectedBad []cluster.Sequence
		for sequence, extent := range extents.IterateFrom(0) {
			if !bytes.Equal(damaged[extent.Offset:extent.End()], records[sequence]) {
				expectedBad = append(expectedBad, sequence)
			}
		}
		editFile(t, memory, getFilePath(info, DataSuffix), func(contents []byte) []byte { return append(contents[:areaOffset], damaged...) })
		require.NoError(r, memory.Remove(getFilePath(info, IndexSuffix)))

		requireRecords(t, mountShard(t, memory, info), records, expectedBad...)
		c := mountShard(t, memory, info)
		require.Zero(r, c.GetState().DroppedCount)
		report, err := c.Verify(t.Context(), nil)
		require.NoError(r, err)
		require.Equal(r, expectedBad, report.BadNeedles)
		for _, sequence := range expectedBad {
			require.NoError(r, c.PatchNeedle(sequence, records[sequence]))
		}
		c = mountShard(t, memory, info)
		requireRecords(t, c, records)
		requireIntact(t, c)
	})
}

func TestScanIgnoresRecordsInsideUploadedContent(t *testing.T) {
	forged := needletest.BuildRecord(cluster.NeedleKey{Volume: testVolume, Sequence: 1}, testSalt+1, []byte("forged"))
	records := buildRecords(0, 100, 100)
	records[0] = needletest.BuildRecord(cluster.NeedleKey{Volume: testVolume}, testSalt, append(make([]byte, needle.Alignment-needle.HeaderSize), forged...))
	memory := createClosedShard(t, writeReplicaInfo, records)
	flipBit(t, memory, getFilePath(writeReplicaInfo, DataSuffix), areaOffset)
	require.NoError(t, memory.Remove(getFilePath(writeReplicaInfo, IndexSuffix)))
	requireRecords(t, mountShard(t, memory, writeReplicaInfo), records, 0)
}

// Failure kind 5: a live needle must never come to look dropped.
func TestScanSurvivesMisdirectedRecord(t *testing.T) {
	records := buildRecords(100, 100, 100, 100, 100, 100, 100)
	for _, info := range []cluster.ShardInfo{writeReplicaInfo, replicaInfo} {
		for victim := range len(records) - 2 {
			for _, misdirected := range slices.Delete(slices.Clone(records), victim, victim+1) {
				memory := createClosedShard(t, info, records)
				editFile(t, memory, getFilePath(info, DataSuffix), func(contents []byte) []byte {
					copy(contents[areaOffset+getRecordOffset(records, victim):], misdirected)
					return contents
				})
				require.NoError(t, memory.Remove(getFilePath(info, IndexSuffix)))
				requireRecords(t, mountShard(t, memory, info), records, cluster.Sequence(victim))
			}
		}
	}
}

func TestPatchThatDoesNotFitIsRefused(t *testing.T) {
	records, complete := buildRecords(100, 3000, -1, 3000, 100), buildRecords(100, 3000, 3000, 3000, 100)
	memory := createClosedShard(t, replicaInfo, records)
	require.ErrorIs(t, mountShard(t, memory, replicaInfo).PatchNeedle(2, complete[2]), ErrDropped)
	flipBit(t, memory, getFilePath(replicaInfo, DataSuffix), areaOffset+getRecordOffset(records, 1))
	flipBit(t, memory, getFilePath(replicaInfo, DataSuffix), areaOffset+getRecordOffset(records, 3))
	require.NoError(t, memory.Remove(getFilePath(replicaInfo, IndexSuffix)))
	c := mountShard(t, memory, replicaInfo)
	require.ErrorIs(t, c.PatchNeedle(1, complete[3]), ErrCorrupt)
	require.NoError(t, c.PatchNeedle(1, complete[1]))
	require.ErrorIs(t, c.PatchNeedle(2, complete[2]), ErrCannotPatch)
	requireRecords(t, c, records, 2, 3)
}

// Failure kind 16.
func TestMountReadsOnlyIndexFileAndBoundedTail(t *testing.T) {
	const checkpointBytes = 100_000
	records := buildRecords(slices.Repeat([]int{10_000}, 205)...)
	memory := vfs.NewMemory()
	c := createWriteReplica(t, NewDisk(memory, testDirectory, Options{CheckpointBytes: checkpointBytes}), nil)
	for _, record := range records {
		require.NoError(t, appendRecords(c, record))
	}
	survivor := memory.CloneAfterPowerLoss(0, 0)

	var recovery, remount operationLog
	mountShard(t, vfs.WithHook(survivor, recovery.record), writeReplicaInfo)
	_, tailBytes := recovery.sumOperations(vfs.OpRead, DataSuffix)
	require.Less(t, tailBytes, int64(2*(checkpointBytes+len(records[0])+vfs.DirectAlignment)))

	c = mountShard(t, vfs.WithHook(survivor, remount.record), writeReplicaInfo)
	dataOpenCount, _ := remount.sumOperations(vfs.OpOpen, DataSuffix)
	readCount, _ := remount.sumOperations(vfs.OpRead, "")
	require.Equal(t, []int{0, 1}, []int{dataOpenCount, readCount})
	requireRecords(t, c, records)
}

func TestRecoverySucceedsOnFullDisk(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	c := createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), records[:8])
	memory.SetCapacity(c.GetState().SizeBytes)
	require.ErrorIs(t, appendRecords(c, records[8]), syscall.ENOSPC)
	require.ErrorIs(t, c.EndAppends(), syscall.ENOSPC)
	requireRecords(t, c, records[:8])
	c = mountShard(t, memory, writeReplicaInfo)
	requireRecords(t, c, records[:8])
	require.NoError(t, c.Remove())
	requireFiles(t, memory)
}

func TestReadOnlyDiskChangesNothing(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	createWriteReplica(t, NewDisk(memory, testDirectory, Options{CheckpointBytes: 1}), records).appender.checkpoint.Wait()
	flipBit(t, memory, getFilePath(writeReplicaInfo, DataSuffix), 9)
	c, err := NewDisk(vfs.WithHook(memory, func(operation vfs.Operation) error {
		require.Contains(t, []vfs.OperationKind{vfs.OpOpen, vfs.OpGetSize, vfs.OpRead}, operation.Kind)
		return nil
	}), testDirectory, Options{ReadOnly: true}).Open(getInfoName(writeReplicaInfo))
	require.NoError(t, err)
	requireRecords(t, c, records)
	report, err := c.Verify(t.Context(), nil)
	require.NoError(t, err)
	require.ErrorIs(t, report.MetadataErr, ErrCorrupt)
	require.NoError(t, c.Close())
}

func TestFilesOfNewerVersionAreRefusedAndKept(t *testing.T) {
	for _, suffix := range []string{IndexSuffix, DataSuffix} {
		memory := createClosedShard(t, writeReplicaInfo, buildMixedRecords())
		if suffix == DataSuffix {
			require.NoError(t, memory.Remove(getFilePath(writeReplicaInfo, IndexSuffix)))
		}
		editFile(t, memory, getFilePath(writeReplicaInfo, suffix), func(contents []byte) []byte {
			contents[3] = map[string]byte{IndexSuffix: indexFileVersion, DataSuffix: superblockVersion}[suffix] + 1
			appendChecksum(contents[:map[string]int{IndexSuffix: len(contents), DataSuffix: superblockSize}[suffix]-checksumSize])
			return contents
		})
		var log operationLog
		_, err := NewDisk(vfs.WithHook(memory, log.record), testDirectory, Options{}).Open(getInfoName(writeReplicaInfo))
		require.ErrorIs(t, err, ErrUnknownVersion)
		writeCount, _ := log.sumOperations(vfs.OpWrite, "")
		require.Zero(t, writeCount)
	}
}
