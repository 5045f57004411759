package tombstonefile

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const testCluster = "c1"

var testFrames = []Frame{
	{metadata.Cursor{Incarnation: 5, Version: 6}, []Entry{{7, Complete, roaring.BitmapOf(1, 9)}, {8, Incomplete, roaring.BitmapOf(0)}, {9, Complete, nil}}},
	{metadata.Cursor{Incarnation: 5, Version: 7}, []Entry{{7, Complete, roaring.BitmapOf(3)}, {8, Emptied, roaring.BitmapOf(0, 1, 2, 3)}, {9, Removed, nil}}},
	{metadata.Cursor{Incarnation: 5, Version: 8}, nil},
}

func encodeFile(frames ...Frame) []byte {
	encoded, checksum := encodeHeader(testCluster)
	for _, frame := range frames {
		encoded, checksum = appendFrame(encoded, frame, checksum)
	}
	return encoded
}

func describeContents(contents Contents) string {
	return fmt.Sprint(contents.Cursor, contents.Volumes, contents.Emptied)
}

// listPrefixes describes the contents after each number of frames.
func listPrefixes(t *testing.T, frames []Frame) (descriptions []string) {
	for count := range len(frames) + 1 {
		contents, err := Parse(encodeFile(frames[:count]...))
		require.NoError(t, err)
		descriptions = append(descriptions, describeContents(contents))
	}
	return descriptions
}

func TestFormatIsPinned(t *testing.T) {
	const expected = "68617973746f726520746f6d6273746f6e657320312063310a590000009785079b0500000006000000000000000700000000000000011400" +
		"00003a30000001000000000001001000000001000900080000000000000000120000003a3000000100000000000000100000000000090000" +
		"000000000001000000005400000085671d96050000000700000000000000070000000000000001120000003a300000010000000000000010" +
		"00000003000800000000000000030f0000003b3000000100000300010000000300090000000000000002000000000c0000009a6992410500" +
		"00000800000000000000"
	require.Equal(t, expected, hex.EncodeToString(encodeFile(testFrames...)))
	require.Equal(t, "{5 8} map[0000000000000007:{0000000000000007 1 {1,3,9}}] [{0000000000000008 3 {0,1,2,3}}]", listPrefixes(t, testFrames)[3])
}

func TestBitFlipIsNeverTakenForATornFrame(t *testing.T) {
	encoded := encodeFile(testFrames...)
	for bit := 8 * len(encodeFile()); bit < 8*len(encoded); bit++ {
		encoded[bit/8] ^= 1 << (bit % 8)
		_, err := Parse(encoded)
		require.Error(t, err, "bit %d", bit)
		require.NotErrorIs(t, err, ErrTorn, "bit %d", bit)
		encoded[bit/8] ^= 1 << (bit % 8)
	}
	_, err := Parse(encoded[:len(encoded)-1])
	require.ErrorIs(t, err, ErrTorn)
}

func TestDamageLeavesAPrefixOfTheFrames(t *testing.T) {
	intact, prefixes := encodeFile(testFrames...), listPrefixes(t, testFrames)
	for bit := range 8 * len(intact) {
		damaged := slices.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		contents, err := Parse(damaged)
		require.Error(t, err)
		require.Contains(t, prefixes[:3], describeContents(contents))
		contents, _ = Parse(intact[:bit/8])
		require.Contains(t, prefixes[:3], describeContents(contents))
	}
	withoutSecond := slices.Concat(encodeFile(testFrames[0]), intact[len(encodeFile(testFrames[:2]...)):])
	contents, err := Parse(withoutSecond)
	require.ErrorContains(t, err, "checksum")
	require.Equal(t, prefixes[1], describeContents(contents), "the last cursor would skip the missing frame")
}

func TestFileOfAnotherClusterIsIgnored(t *testing.T) {
	memory := vfs.NewMemory()
	require.NoError(t, vfs.WriteFileAtomically(memory, "/"+Name, encodeFile(testFrames...)))
	file, contents, err := Open(memory, "/", "c2")
	require.ErrorContains(t, err, `cluster "c1", expected "c2"`)
	require.Zero(t, contents)
	require.True(t, file.NeedsRewrite())
}

func TestOnlyTheLatestEmptiedVolumesAreKept(t *testing.T) {
	var frame Frame
	for id := range cluster.VolumeID(MaxEmptiedCount + 3) {
		frame.Entries = append(frame.Entries, Entry{id, Emptied, roaring.BitmapOf(0)})
	}
	contents, err := Parse(encodeFile(frame))
	require.NoError(t, err)
	require.Len(t, contents.Emptied, MaxEmptiedCount)
	require.EqualValues(t, 3, contents.Emptied[0].Volume)
}

// The file holds the numbers below its cursor's version, so that each state is recognizable.
func TestPowerLossAndErrorsKeepEverySyncedFrame(t *testing.T) {
	buildFrame := func(start, end uint64) Frame {
		tombstones := roaring.New()
		for number := start; number < end; number++ {
			tombstones.Add(uint32(3 * number))
		}
		return Frame{metadata.Cursor{Version: end}, []Entry{{1, Complete, tombstones}}}
	}
	for seed := range uint64(100) {
		random, memory := rand.New(rand.NewPCG(seed, 0)), vfs.NewMemory()
		var version, syncedVersion uint64
		reopenFile := func(fileSystem vfs.FS) (*File, uint64) {
			file, contents, _ := Open(fileSystem, "/", testCluster)
			require.GreaterOrEqual(t, contents.Cursor.Version, syncedVersion, "seed %d", seed)
			if end := contents.Cursor.Version; end > 0 {
				require.True(t, buildFrame(0, end).Entries[0].Tombstones.Equals(contents.Volumes[1].Tombstones), "seed %d", seed)
			}
			return file, contents.Cursor.Version
		}
		for range 3 {
			var file *File
			isOpen := false
			file, version = reopenFile(vfs.WithHook(memory, func(vfs.Operation) error {
				if !isOpen {
					return nil
				}
				reopenFile(memory.CloneAfterPowerLoss(random.Uint64(), random.Float64()))
				if random.IntN(20) == 0 {
					return syscall.EIO
				}
				return nil
			}))
			isOpen = true
			for range 10 {
				previous := version
				version += 1 + random.Uint64N(500)
				if file.NeedsRewrite() || random.IntN(8) == 0 {
					if file.Rewrite(buildFrame(0, version)) == nil {
						syncedVersion = version
					}
				} else if file.Append(buildFrame(previous, version)) == nil && random.IntN(3) == 0 && file.Sync() == nil {
					syncedVersion = version
				}
			}
			memory = memory.CloneAfterPowerLoss(seed, 0.7)
		}
	}
}

func FuzzParse(f *testing.F) {
	header, checksum := encodeHeader(testCluster)
	for _, frame := range testFrames {
		f.Add(encodeFile(frame))
		f.Add(encodeFile(frame)[len(header)+frameHeaderSize:])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = Parse(input)
		// The input is also the body of two frames with correct checksums.
		encoded, checksum := slices.Clone(header), checksum
		for range 2 {
			checksum = needle.UpdateChecksum(checksum, input)
			encoded = append(endian.AppendUint32(endian.AppendUint32(encoded, uint32(len(input))), checksum), input...)
		}
		contents, _ := Parse(encoded)
		for _, entry := range contents.Volumes {
			reparsed, err := Parse(encodeFile(Frame{Entries: []Entry{entry}}))
			require.NoError(t, err)
			require.Equal(t, entry.Tombstones.GetCardinality(), reparsed.Volumes[entry.Volume].Tombstones.GetCardinality())
		}
	})
}
