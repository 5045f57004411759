package volume

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	testVolume    = cluster.VolumeID(0x0123456789abcdef)
	testSalt      = 0x5a175a17
	testDirectory = "/"
)

var (
	writeReplicaInfo = cluster.ShardInfo{Volume: testVolume, Shard: 1, Salt: testSalt, WriteReplica: true}
	replicaInfo      = cluster.ShardInfo{Volume: testVolume, Shard: 2, Salt: testSalt, Generation: 1, MissingCount: 1}
	testStripe       = cluster.Stripe{ID: 77, Bounds: cluster.StripeBounds{0, 3, 9, 9, 12}}
)

func getFragmentInfo(fragment uint8) cluster.ShardInfo {
	info := cluster.ShardInfo{Volume: testVolume, Shard: 10 + cluster.ShardID(fragment), Salt: testSalt, Form: cluster.DataFragment, Generation: 2, Fragment: fragment, Stripe: testStripe}
	if fragment >= cluster.NarrowWidth {
		info.Form = cluster.ParityFragment
	}
	return info
}

func getInfoName(info cluster.ShardInfo) Name { return Name{Volume: info.Volume, Shard: info.Shard} }

func getFilePath(info cluster.ShardInfo, suffix string) string {
	return testDirectory + getInfoName(info).String() + suffix
}

// buildRecords returns the records of needles 0, 1, ... with the given content lengths. A negative length gives a
// nil record, which stands for a dropped needle.
func buildRecords(contentLengths ...int) [][]byte {
	records := make([][]byte, len(contentLengths))
	for sequence, length := range contentLengths {
		if length >= 0 {
			key := cluster.NeedleKey{Volume: testVolume, Sequence: cluster.Sequence(sequence)}
			records[sequence] = needletest.BuildRecord(key, testSalt, needletest.GenerateContent(uint64(sequence), length))
		}
	}
	return records
}

func buildMixedRecords() [][]byte {
	return buildRecords(3000, 0, 70_000, 460, 461, 9000, 1, 5000, 140_000, 2000, 700, 4000)
}

func buildCompactedRecords() [][]byte {
	return buildRecords(-1, 0, 70_000, -1, -1, 9000, 1, -1, 140_000, 2000, 700, -1)
}

func buildIndex(t testing.TB, first cluster.Sequence, records [][]byte) *index.Index {
	builder := index.NewBuilder(first)
	for _, record := range records {
		require.NoError(t, builder.Append(int64(len(record))))
	}
	return builder.Finish()
}

func getRecordOffset(records [][]byte, sequence int) int64 {
	return int64(len(bytes.Join(records[:sequence], nil)))
}

// getFileOffset returns where a needle's record starts in the data file.
func getFileOffset(c *Shard, sequence cluster.Sequence) int64 {
	extent, _ := c.GetIndex().Locate(sequence)
	return areaOffset + extent.Offset
}

// discardingCache turns direct appends on.
type discardingCache struct{}

func (discardingCache) GetBuffer(size int) buffer.Ref { return buffer.Get(size) }

func (discardingCache) AddRecord(cluster.NeedleKey, buffer.Ref) {}

func appendRecords(c *Shard, records ...[]byte) error {
	references := make([]buffer.Ref, len(records))
	for number, record := range records {
		references[number].Bytes = record
	}
	return c.Append(references)
}

func createWriteReplica(t testing.TB, disk *Disk, records [][]byte) *Shard {
	t.Helper()
	c, err := disk.CreateWriteReplica(writeReplicaInfo)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	require.NoError(t, appendRecords(c, records...))
	return c
}

// fillBuilder takes nil for a dropped needle. It ignores the errors that Commit must repeat.
func fillBuilder(t testing.TB, builder *Builder, records ...[]byte) {
	for _, record := range records {
		_, _ = builder.Write(record)
	}
	builder.SetIndexes(buildIndex(t, builder.target.super.getFirst(), records))
}

// buildShard builds a replica or data fragment.
func buildShard(t testing.TB, disk *Disk, info cluster.ShardInfo, records [][]byte) (*Shard, error) {
	builder, err := disk.NewBuilder(t.Context(), info, 1<<20, nil)
	if err != nil {
		return nil, err
	}
	fillBuilder(t, builder, records...)
	return builder.Commit()
}

func buildStripeIndexes(t testing.TB) (indexes StripeIndexes) {
	records := buildCompactedRecords()
	for fragment := range testStripe.GetWidth() {
		first, end := testStripe.Bounds[fragment], testStripe.Bounds[fragment+1]
		indexes = append(indexes, buildIndex(t, first, records[first:end]))
	}
	return indexes
}

func buildParity(t testing.TB, disk *Disk, parity []byte) (*Shard, error) {
	builder, err := disk.NewBuilder(t.Context(), getFragmentInfo(4), int64(len(parity)), nil)
	if err != nil {
		return nil, err
	}
	_, _ = builder.Write(parity)
	indexes := buildStripeIndexes(t)
	builder.SetIndexes(indexes...)
	return builder.Commit()
}

// mountShard does what a restarted store does.
func mountShard(t testing.TB, fileSystem vfs.FS, info cluster.ShardInfo) *Shard {
	t.Helper()
	disk := NewDisk(fileSystem, testDirectory, Options{})
	require.NoError(t, disk.RemovePartialFiles())
	c, err := disk.Open(getInfoName(info))
	require.NoError(t, err)
	require.Equal(t, info, c.GetInfo())
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// requireRecords checks that the shard ends with records, which start at needle 0, and serves each correctly.
func requireRecords(t testing.TB, c *Shard, records [][]byte, expectedBad ...cluster.Sequence) {
	t.Helper()
	state := c.GetState()
	require.EqualValues(t, len(records), state.End)
	require.ElementsMatch(t, expectedBad, c.ListBadNeedles())
	for sequence := state.First; sequence < state.End; sequence++ {
		data, err := c.ReadNeedle(sequence, 0, len(records[sequence]))
		switch {
		case c.contents.Load().isBad(sequence):
			require.ErrorIs(t, err, ErrCorrupt)
		case records[sequence] == nil:
			require.ErrorIs(t, err, ErrDropped)
		default:
			require.NoError(t, err)
			require.True(t, bytes.Equal(records[sequence], data.Bytes), "needle %d has wrong bytes", sequence)
		}
		data.Release()
	}
	_, err := c.ReadNeedle(state.End, 0, 1)
	require.ErrorIs(t, err, ErrNotCovered)
}

func requireIntact(t testing.TB, c *Shard) {
	t.Helper()
	report, err := c.Verify(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, Report{VerifiedBytes: c.GetState().AreaBytes}, report)
}

func requireFiles(t testing.TB, fileSystem vfs.FS, expected ...string) {
	t.Helper()
	names, err := fileSystem.ListDirectory(testDirectory)
	require.NoError(t, err)
	for number := range names {
		names[number] = testDirectory + names[number]
	}
	require.ElementsMatch(t, expected, names)
}

func editFile(t testing.TB, fileSystem vfs.FS, path string, edit func(contents []byte) []byte) {
	t.Helper()
	contents, err := vfs.ReadFile(fileSystem, path)
	require.NoError(t, err)
	contents = edit(contents)
	file, err := fileSystem.Open(path, vfs.ReadWrite)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.WriteAt(0, contents))
	require.NoError(t, file.Truncate(int64(len(contents))))
	require.NoError(t, file.Sync())
}

func flipBit(t testing.TB, fileSystem vfs.FS, path string, offset int64) {
	t.Helper()
	editFile(t, fileSystem, path, func(contents []byte) []byte {
		contents[offset] ^= 0x10
		return contents
	})
}
