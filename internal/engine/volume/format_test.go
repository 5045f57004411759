package volume

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// These bytes are on users' disks. A change needs a new format version.
const (
	goldenSuperblock            = "4853560201000100efcdab89674523010b00000000000000175a175a020000004d00000000000000000000000300000009000000090000000c0000000900000003000000004a0200000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000004a4c842c"
	goldenWideSuperblock        = "4853560302000b00efcdab89674523010b00000000000000175a175a020000004d0000000000000000000000010000000200000003000000040000000000000000000000000000000000000000000000000000000000000000000000000000000000000005000000060000000700000008000000090000000a0000001a3938d6"
	goldenIndexFileVersion1     = "485349010000000009000000010000004853560101000100efcdab89674523010b00000000000000175a175a020000004d00000000000000000000000300000009000000090000000c0000000900000003000000004a020000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000ca9427b808000000485358010300000009000000030000002501000000000000000000000000000000c8390b1f40000000000000891aeaa2d00f48a1"
	goldenWriteReplicaIndexFile = "485349020000000004000000000000004853560200010000efcdab89674523010100000000000000175a175a0000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000f4373fb0100000003000000485358020000000004000000000000001900000000000000000000000000000069430200000000000094d58a37766fd449"
	goldenParitySHA256          = "874534c7f131b2fab4512d90d92a390d6606536e948357f8be46e1ee692f5776"
)

func TestFormatsArePinned(t *testing.T) {
	info := getFragmentInfo(1)
	memory := createClosedShard(t, info, buildCompactedRecords()[3:9])
	dataFile, err := vfs.ReadFile(memory, getFilePath(info, DataSuffix))
	require.NoError(t, err)
	require.Equal(t, goldenSuperblock, hex.EncodeToString(dataFile[:superblockSize]))
	require.Equal(t, slices.Concat(buildCompactedRecords()[3:9]...), dataFile[4096:])

	editFile(t, memory, getFilePath(info, DataSuffix), func(contents []byte) []byte { return contents[:len(contents)-1] })
	c := mountShard(t, memory, info)
	version1 := *c.contents.Load()
	version1.hasKinds, c.super.version = false, 1
	require.Equal(t, goldenIndexFileVersion1, hex.EncodeToString(encodeIndexFile(c.super, &version1)))

	parity := make([]byte, 150_016)
	for offset := range parity {
		parity[offset] = byte(offset % 251)
	}
	c, err = buildParity(t, NewDisk(memory, testDirectory, Options{}), parity)
	require.NoError(t, err)
	require.Equal(t, "/0123456789abcdef-000000000000000e.vol", c.getDataPath())
	parityFile, err := vfs.ReadFile(memory, c.getDataPath())
	require.NoError(t, err)
	require.Equal(t, goldenParitySHA256, fmt.Sprintf("%x", sha256.Sum256(parityFile)))
}

func TestWriteReplicaFormatIsPinned(t *testing.T) {
	records := buildRecords(100, 100, 5000, 100)
	records[3] = buildPartRecord(3)
	memory := vfs.NewMemory()
	c := createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), records[:3])
	require.NoError(t, appendRecords(c, records[3]))
	require.NoError(t, c.Close())
	dataFile, err := vfs.ReadFile(memory, getFilePath(writeReplicaInfo, DataSuffix))
	require.NoError(t, err)
	expectedArea := make([]byte, 4*4096)
	for sequence, offset := range []int{0, 512, 4096, 3 * 4096} {
		copy(expectedArea[offset:], records[sequence])
	}
	require.Equal(t, expectedArea, dataFile[4096:])
	indexFile, err := vfs.ReadFile(memory, getFilePath(writeReplicaInfo, IndexSuffix))
	require.NoError(t, err)
	require.Equal(t, goldenWriteReplicaIndexFile, hex.EncodeToString(indexFile))
	require.Equal(t, dataFile[:superblockSize], indexFile[16:indexFileHeaderSize])
}

// decodeWithoutChecksum returns a golden value as a seed for fuzzers, which append a valid checksum so that they
// reach the checks behind it.
func TestWideSuperblockIsPinned(t *testing.T) {
	info := getFragmentInfo(1)
	info.Form, info.Fragment, info.Stripe.Bounds = cluster.ParityFragment, 11, cluster.StripeBounds{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
	encoded := newSuperblock(info).encode()
	require.Equal(t, goldenWideSuperblock, hex.EncodeToString(encoded))
	parsed, err := parseSuperblock(encoded)
	require.NoError(t, err)
	require.Equal(t, info, parsed.info)
	_, err = verifyEnvelope("superblock", encoded, superblockMagic, narrowSuperblockVersion, superblockSize)
	require.ErrorIs(t, err, ErrUnknownVersion, "a build of cluster version 5 leaves the file alone")
}

func decodeWithoutChecksum(f *testing.F, golden string) []byte {
	decoded, err := hex.DecodeString(golden)
	require.NoError(f, err)
	return decoded[:len(decoded)-checksumSize]
}

func FuzzParseSuperblock(f *testing.F) {
	f.Add(decodeWithoutChecksum(f, goldenSuperblock))
	f.Fuzz(func(t *testing.T, body []byte) {
		parsed, err := parseSuperblock(appendChecksum(slices.Clone(body)))
		if err != nil {
			return
		}
		reparsed, err := parseSuperblock(parsed.encode())
		require.NoError(t, err)
		require.Equal(t, parsed, reparsed)
	})
}

func FuzzParseIndexFile(f *testing.F) {
	f.Add(decodeWithoutChecksum(f, goldenIndexFileVersion1))
	f.Add(decodeWithoutChecksum(f, goldenWriteReplicaIndexFile))
	f.Fuzz(func(t *testing.T, body []byte) {
		super, parsed, err := parseIndexFile(appendChecksum(slices.Clone(body)))
		if err != nil {
			return
		}
		_, reparsed, err := parseIndexFile(encodeIndexFile(super, parsed))
		require.NoError(t, err)
		require.Equal(t, parsed.badNeedles, reparsed.badNeedles)
	})
}

// FuzzScan overwrites part of a record area. Whatever a mount then serves must be right.
func FuzzScan(f *testing.F) {
	records := buildRecords(100, 600, 0, 1200, 100, 100)
	f.Add(true, uint16(512), records[4])
	f.Add(false, uint16(0), make([]byte, 1500))
	f.Fuzz(func(t *testing.T, isWriteReplica bool, offset uint16, damage []byte) {
		info := map[bool]cluster.ShardInfo{true: writeReplicaInfo, false: replicaInfo}[isWriteReplica]
		memory := createClosedShard(t, info, records)
		editFile(t, memory, getFilePath(info, DataSuffix), func(contents []byte) []byte {
			copy(contents[areaOffset+int(offset)%(len(contents)-areaOffset):], damage)
			return contents
		})
		require.NoError(t, memory.Remove(getFilePath(info, IndexSuffix)))
		c, err := NewDisk(memory, testDirectory, Options{}).Open(getInfoName(info))
		require.NoError(t, err)
		listServedNeedles(t, c, records)
	})
}
