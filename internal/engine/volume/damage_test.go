package volume

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func buildPartRecord(sequence cluster.Sequence) []byte {
	builder := needletest.NewRecordBuilder([]byte("part"), "")
	builder.Header.Kind = needle.KindPart
	return builder.Bind(cluster.NeedleKey{Volume: testVolume, Sequence: sequence}, testSalt).Bytes
}

// listServedNeedles requires every needle that c serves to have the right bytes.
func listServedNeedles(t require.TestingT, c *Shard, records [][]byte) (served []cluster.Sequence) {
	for sequence := range cluster.Sequence(len(records)) {
		if data, err := c.ReadNeedle(sequence, 0, len(records[sequence])); err == nil {
			require.True(t, bytes.Equal(records[sequence], data.Bytes), "needle %d has wrong bytes", sequence)
			require.True(t, c.MayHold(sequence))
			served = append(served, sequence)
			data.Release()
		}
	}
	return served
}

func openShard(t require.TestingT, fileSystem vfs.FS, info cluster.ShardInfo) *Shard {
	c, err := NewDisk(fileSystem, testDirectory, Options{}).Open(getInfoName(info))
	require.NoError(t, err)
	return c
}

// runWithReadErrors runs test with each error that Linux returns for a bad sector: EIO, or ENODATA for a direct read.
func runWithReadErrors(t *testing.T, test func(t *testing.T, readErr error)) {
	for _, readErr := range []error{syscall.EIO, syscall.ENODATA} {
		t.Run(readErr.Error(), func(t *testing.T) { test(t, readErr) })
	}
}

// withUnreadableRange fails every read of a data file that overlaps the range.
func withUnreadableRange(inner vfs.FS, start, end int64, readErr error) vfs.FS {
	return vfs.WithHook(inner, func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead && strings.HasSuffix(operation.Path, DataSuffix) && operation.Offset < end && start < operation.Offset+operation.Length {
			return readErr
		}
		return nil
	})
}

func TestEveryIntactNeedleOfDamagedFileIsServed(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		info := rapid.SampledFrom([]cluster.ShardInfo{writeReplicaInfo, replicaInfo, getFragmentInfo(1)}).Draw(r, "info")
		lengths := rapid.IntRange(0, 9000)
		if !info.WriteReplica {
			lengths = rapid.OneOf(lengths, rapid.Just(-1))
		}
		records := buildRecords(rapid.SliceOfN(lengths, 9, 60).Draw(r, "lengths")...)
		stored := records
		if info.Form == cluster.DataFragment {
			stored = records[3:9]
		}
		memory := createClosedShard(t, info, stored)
		extents := mountShard(t, memory, info).GetIndex()
		var expected []cluster.Sequence
		var isSaltAmbiguous bool // a record with a damaged header is then served too
		editFile(t, memory, getFilePath(info, DataSuffix), func(contents []byte) []byte {
			originalSuperblock, hasOtherSalt := bytes.Clone(contents[:superblockSize]), false
			for range rapid.IntRange(0, 4).Draw(r, "damageCount") {
				start := rapid.IntRange(0, len(contents)).Draw(r, "start")
				clear(contents[start:min(len(contents), start+rapid.IntRange(1, 20_000).Draw(r, "length"))])
			}
			contents = contents[:len(contents)-rapid.IntRange(0, len(contents)).Draw(r, "truncatedBytes")]
			for sequence, extent := range extents.IterateFrom(0) {
				remainingBytes := contents[min(int(areaOffset+extent.Offset), len(contents)):]
				if extent.Length > 0 && bytes.HasPrefix(remainingBytes, records[sequence]) {
					expected = append(expected, sequence)
				} else if salt, hasHeader := needle.InferSalt(remainingBytes); extent.Length > 0 && hasHeader {
					_, err := needle.VerifyRecord(remainingBytes[:min(len(remainingBytes), len(records[sequence]))], cluster.NeedleKey{Volume: testVolume, Sequence: sequence}, salt)
					hasOtherSalt = hasOtherSalt || err == nil && salt != testSalt
				}
			}
			hasSaltField := len(contents) >= superblockSize && endian.Uint32(contents[superblockSaltOffset:]) == testSalt
			isSaltAmbiguous = hasOtherSalt && (len(expected) == 0 || len(expected) == 1 && !hasSaltField) && !bytes.HasPrefix(contents, originalSuperblock)
			return contents
		})
		require.NoError(r, memory.Remove(getFilePath(info, IndexSuffix)))
		damaged, _ := vfs.ReadFile(memory, getFilePath(info, DataSuffix))
		for range 2 {
			shard := openShard(r, memory, info)
			for _, sequence := range expected {
				requireIntactNeedle(r, shard, sequence, records[sequence])
			}
			if !isSaltAmbiguous {
				require.Equal(r, expected, listServedNeedles(r, shard, records))
			}
		}
		remaining, _ := vfs.ReadFile(memory, getFilePath(info, DataSuffix))
		require.True(r, bytes.Equal(damaged, remaining), "a mount changed the data file")
	})
}

func TestSalvageIgnoresDamagedAndForgedHeaders(t *testing.T) {
	records := buildMixedRecords()
	forged := needletest.BuildRecord(cluster.NeedleKey{Volume: testVolume, Sequence: 1}, testSalt+1, []byte("forged"))
	records[0] = needletest.BuildRecord(cluster.NeedleKey{Volume: testVolume}, testSalt, append(make([]byte, needle.Alignment-needle.HeaderSize), forged...))
	// The first flip exposes the forged record, and the second makes needle 0 verify with another salt.
	for _, flippedOffset := range []int64{0, needle.HeaderSize - 1} {
		memory := createClosedShard(t, writeReplicaInfo, records)
		flipBit(t, memory, getFilePath(writeReplicaInfo, IndexSuffix), 0)
		flipBit(t, memory, getFilePath(writeReplicaInfo, DataSuffix), 0)
		flipBit(t, memory, getFilePath(writeReplicaInfo, DataSuffix), areaOffset+flippedOffset)
		c := openShard(t, memory, writeReplicaInfo)
		require.Equal(t, cluster.ShardInfo{Volume: testVolume, Shard: writeReplicaInfo.Shard, Salt: testSalt}, c.GetInfo())
		requireRecords(t, c, records, 0)
		require.ErrorIs(t, c.PatchNeedle(0, records[0]), ErrCannotPatch)
		_, err := c.Verify(t.Context(), nil)
		require.ErrorContains(t, err, "superblock and index file are lost")
	}
}

// salvageWithEmbeddedRecords returns a shard without metadata, and its two records. The first has lost its header, and
// its content has a record of another salt for each of embeddedSequences.
func salvageWithEmbeddedRecords(t *testing.T, embeddedSequences ...cluster.Sequence) (*Shard, [][]byte) {
	content := make([]byte, needle.Alignment-needle.HeaderSize)
	for _, sequence := range embeddedSequences {
		content = append(content, needletest.BuildRecord(cluster.NeedleKey{Volume: testVolume, Sequence: sequence}, testSalt+1, []byte("embedded"))...)
	}
	records := buildRecords(0, 100)
	records[0] = needletest.BuildRecord(cluster.NeedleKey{Volume: testVolume}, testSalt, content)
	memory := createClosedShard(t, writeReplicaInfo, records)
	require.NoError(t, memory.Remove(getFilePath(writeReplicaInfo, IndexSuffix)))
	editFile(t, memory, getFilePath(writeReplicaInfo, DataSuffix), func(contents []byte) []byte {
		clear(contents[:areaOffset+needle.HeaderSize])
		return contents
	})
	return openShard(t, memory, writeReplicaInfo), records
}

func TestSalvageIndexesTheIntactNeedleAfterEmbeddedRecords(t *testing.T) {
	control, records := salvageWithEmbeddedRecords(t)
	requireIntactNeedle(t, control, 1, records[1])
	// One embedded record makes the salt ambiguous, and two confirm their own salt.
	for _, embeddedSequences := range [][]cluster.Sequence{{1}, {1, 2}} {
		shard, records := salvageWithEmbeddedRecords(t, embeddedSequences...)
		require.True(t, shard.IsSaltDisputed())
		rescanned, err := shard.disk.OpenWithSalt(shard.getName(), new(uint32(testSalt)))
		require.NoError(t, err)
		requireIntactNeedle(t, rescanned, 1, records[1])
	}
}

func TestSalvageExcludesNoNeedleThatEmbeddedRecordsMayHide(t *testing.T) {
	shard, _ := salvageWithEmbeddedRecords(t, 2, 3)
	require.True(t, shard.MayHold(1))
	control, _ := salvageWithEmbeddedRecords(t)
	require.False(t, control.MayHold(2), "only one salt verifies")
}

// The start of the damaged needle looks like the padding before a block boundary, so the index has no bad needle.
func TestRecordAtABlockBoundaryMayBeEmbeddedInTheNeedleOfItsSequence(t *testing.T) {
	records, key := buildRecords(100, 0), cluster.NeedleKey{Volume: testVolume, Sequence: 1}
	content := make([]byte, index.BlockSize-len(records[0])-needle.HeaderSize)
	records[1] = needletest.BuildRecord(key, testSalt, append(content, needletest.BuildRecord(key, testSalt+1, []byte("embedded"))...))
	memory := createClosedShard(t, replicaInfo, records)
	require.NoError(t, memory.Remove(getFilePath(replicaInfo, IndexSuffix)))
	editFile(t, memory, getFilePath(replicaInfo, DataSuffix), func(contents []byte) []byte {
		clear(contents[:areaOffset])
		clear(contents[areaOffset+len(records[0]):][:needle.HeaderSize])
		return contents
	})
	shard := openShard(t, memory, replicaInfo)
	require.True(t, shard.MayBeEmbedded(1))
	require.False(t, shard.MayBeEmbedded(0))
}

func TestScanContinuesPastUnreadableSectorAndIsRepeated(t *testing.T) {
	runWithReadErrors(t, func(t *testing.T, readErr error) {
		records := buildRecords(9000, 9000, 9000, 9000)
		for unreadable := range cluster.Sequence(len(records)) {
			memory := vfs.NewMemory()
			offset := getFileOffset(createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), records), unreadable)
			c := openShard(t, withUnreadableRange(memory, offset, offset+1, readErr), writeReplicaInfo)
			require.Equal(t, slices.Delete([]cluster.Sequence{0, 1, 2, 3}, int(unreadable), int(unreadable+1)), listServedNeedles(t, c, records))
			require.EqualValues(t, index.BlockSize, c.GetState().UnreadBytes)
			require.Equal(t, NeedleUnread, c.CheckNeedle(t.Context(), unreadable, nil))
			requireRecords(t, mountShard(t, memory, writeReplicaInfo), records)
		}
	})
}

func TestUnreadableFileIsNotTakenForEmpty(t *testing.T) {
	runWithReadErrors(t, func(t *testing.T, readErr error) {
		memory := vfs.NewMemory()
		createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), buildMixedRecords())
		_, err := NewDisk(withUnreadableRange(memory, 0, maxFileBytes, readErr), testDirectory, Options{}).Open(getInfoName(writeReplicaInfo))
		require.ErrorIs(t, err, readErr)
		c := openShard(t, withUnreadableRange(memory, 0, 1, readErr), writeReplicaInfo)
		requireRecords(t, c, buildMixedRecords())
		require.Positive(t, c.GetState().UnreadBytes)
	})
}

func TestDamagedLastNeedleStaysInFileAndCanReturn(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	offset := getFileOffset(createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), records), 11) + 100
	flipBit(t, memory, getFilePath(writeReplicaInfo, DataSuffix), offset)
	requireRecords(t, mountShard(t, memory, writeReplicaInfo), records[:11])
	flipBit(t, memory, getFilePath(writeReplicaInfo, DataSuffix), offset)
	requireRecords(t, mountShard(t, memory, writeReplicaInfo), records)
}

func TestRecoverySucceedsWhenEveryWriteFails(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), records)
	requireRecords(t, openShard(t, vfs.WithHook(memory, func(operation vfs.Operation) error {
		if slices.Contains([]vfs.OperationKind{vfs.OpOpen, vfs.OpGetSize, vfs.OpRead}, operation.Kind) {
			return nil
		}
		return syscall.EROFS
	}), writeReplicaInfo), records)
}

func TestShortParityFragmentServesItsRemainingBytes(t *testing.T) {
	parity, info := needletest.GenerateContent(1, 3*ParityBlockSize), getFragmentInfo(4)
	memory := vfs.NewMemory()
	_, err := buildParity(t, NewDisk(memory, testDirectory, Options{}), parity)
	require.NoError(t, err)
	editFile(t, memory, getFilePath(info, DataSuffix), func(contents []byte) []byte { return contents[:areaOffset+ParityBlockSize] })
	c := mountShard(t, memory, info)
	require.ErrorIs(t, c.GetState().CheckComplete(), ErrCorrupt)
	data, err := c.ReadRange(0, ParityBlockSize)
	require.NoError(t, err)
	require.Equal(t, parity[:ParityBlockSize], data.Bytes)
	require.Equal(t, NeedleUnread, c.CheckNeedle(t.Context(), 11, nil))
	require.Equal(t, NeedleAbsent, c.CheckNeedle(t.Context(), 12, nil))
}

func TestCheckNeedleDistinguishesBadFromUnread(t *testing.T) {
	runWithReadErrors(t, func(t *testing.T, readErr error) {
		records := buildRecords(9000, -1, 9000, 20_000)
		memory := createClosedShard(t, replicaInfo, records)
		flipBit(t, memory, getFilePath(replicaInfo, DataSuffix), areaOffset+getRecordOffset(records, 2)+100)
		badSector := areaOffset + getRecordOffset(records, 3) + 10_000
		c := mountShard(t, withUnreadableRange(memory, badSector, badSector+1, readErr), replicaInfo)
		for sequence, expected := range []NeedleStatus{NeedleVerified, NeedleAbsent, NeedleBad, NeedleUnread, NeedleAbsent} {
			require.Equal(t, expected, c.CheckNeedle(t.Context(), cluster.Sequence(sequence), nil), "needle %d", sequence)
		}
	})
}

func TestAppendsNeverTouchBlockWithAcknowledgedBytes(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		records := buildRecords(rapid.SliceOfN(rapid.IntRange(0, 9000), 1, 60).Draw(r, "lengths")...)
		memory, acknowledgedEnd := vfs.NewMemory(), int64(0)
		c := createWriteReplica(t, NewDisk(vfs.WithHook(memory, func(operation vfs.Operation) error {
			if operation.Kind == vfs.OpWrite && strings.HasSuffix(operation.Path, DataSuffix) {
				require.GreaterOrEqual(r, operation.Offset, index.RoundUpToBlock(acknowledgedEnd))
			}
			return nil
		}), testDirectory, Options{}), nil)
		for batch := range slices.Chunk(records, rapid.IntRange(1, 10).Draw(r, "batchLength")) {
			require.NoError(r, appendRecords(c, batch...))
			acknowledgedEnd = areaOffset + c.GetState().AreaBytes
		}
		requireRecords(t, c, records)
		require.NoError(r, c.Close())
		size, err := memory.GetSize(getFilePath(writeReplicaInfo, DataSuffix))
		require.NoError(r, err)
		require.Zero(r, size%index.BlockSize, "a truncation within a block rewrites it")
	})
}

func TestPartsAreListedByAppendsScansAndBuilds(t *testing.T) {
	records := buildMixedRecords()
	records[2], records[7] = buildPartRecord(2), buildPartRecord(7)
	memory := vfs.NewMemory()
	for _, c := range []*Shard{
		createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), records),
		mountShard(t, memory.CloneAfterPowerLoss(0, 0), writeReplicaInfo),
		mountShard(t, createClosedShard(t, writeReplicaInfo, records), writeReplicaInfo),
		mountShard(t, createClosedShard(t, replicaInfo, records), replicaInfo),
	} {
		sequences, isKnown := c.ListPartsAndManifests()
		require.True(t, isKnown)
		require.Equal(t, []cluster.Sequence{2, 7}, sequences)
	}
}

func TestRecoveryOfVersion1WritesVersion1(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	header := append(superblock{info: writeReplicaInfo, version: 1}.encode(), make([]byte, areaOffset-superblockSize)...)
	require.NoError(t, vfs.WriteFileAtomically(memory, getFilePath(writeReplicaInfo, DataSuffix), append(header, bytes.Join(records, nil)...)))
	c := mountShard(t, memory, writeReplicaInfo)
	requireRecords(t, c, records)
	indexFile, err := vfs.ReadFile(memory, getFilePath(writeReplicaInfo, IndexSuffix))
	require.NoError(t, err)
	for _, magic := range []string{"HSI\x01", "HSV\x01", "HSX\x01"} {
		require.Contains(t, string(indexFile), magic)
	}
	_, isKnown := c.ListPartsAndManifests()
	require.False(t, isKnown)
}

// openWithDamagedHeader damages the superblock and the header checksum of needle 0, and removes the index file.
func openWithDamagedHeader(t *testing.T, records [][]byte) *Shard {
	memory := createClosedShard(t, writeReplicaInfo, records)
	editFile(t, memory, getFilePath(writeReplicaInfo, DataSuffix), func(contents []byte) []byte {
		clear(contents[:superblockSize])
		contents[areaOffset+needle.HeaderSize-1] ^= 1
		return contents
	})
	require.NoError(t, memory.Remove(getFilePath(writeReplicaInfo, IndexSuffix)))
	return openShard(t, memory, writeReplicaInfo)
}

func TestLargeRecordWithADamagedHeaderDoesNotDecideTheSalt(t *testing.T) {
	records := buildRecords(9000, 0, 0)
	require.Equal(t, []cluster.Sequence{1, 2}, listServedNeedles(t, openWithDamagedHeader(t, records), records))
}

func TestShardWithAnAmbiguousSaltReportsNoSalt(t *testing.T) {
	require.Zero(t, openWithDamagedHeader(t, buildRecords(9000, 0)).GetInfo().Salt, "a guessed salt would verify the damaged header")
}

func TestShardWithAnAmbiguousSaltMayHoldItsIntactNeedle(t *testing.T) {
	require.True(t, openWithDamagedHeader(t, buildRecords(9000, 0)).MayHold(1))
	require.False(t, openWithDamagedHeader(t, buildRecords(9000, 0, 0)).MayHold(3), "two records confirm the salt")
}

func TestIntactNeedleBesideADamagedHeaderIsReadable(t *testing.T) {
	for _, records := range [][][]byte{buildRecords(9000, 0), buildRecords(0, 9000)} {
		shard := openWithDamagedHeader(t, records)
		requireIntactNeedle(t, shard, 1, records[1])
		require.Equal(t, NeedleVerified, shard.CheckNeedle(t.Context(), 1, nil))
	}
}

func requireIntactNeedle(t require.TestingT, shard *Shard, sequence cluster.Sequence, expected []byte) {
	record, err := shard.ReadNeedle(sequence, 0, len(expected))
	require.NoError(t, err)
	defer record.Release()
	require.True(t, bytes.Equal(expected, record.Bytes), "needle %d has wrong bytes", sequence)
}
