package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

func TestDamagedSuperblockConfirmsTheSaltOfASingleIntactRecord(t *testing.T) {
	wholeSuperblock, wholeHeader := needle.Span{Length: superblockSize}, needle.Span{Length: indexFileHeaderSize}
	for name, erasedSpans := range map[string]map[string]needle.Span{
		"salt field of the data file":  {DataSuffix: {Length: superblockSaltOffset}, IndexSuffix: wholeHeader},
		"checksum of the data file":    {DataSuffix: {Offset: superblockSaltOffset, Length: 4}, IndexSuffix: wholeHeader},
		"salt field of the index file": {DataSuffix: wholeSuperblock, IndexSuffix: {Length: superblockSaltOffset}},
	} {
		t.Run(name, func(t *testing.T) {
			records := buildRecords(9000, 0)
			memory := createClosedShard(t, writeReplicaInfo, records)
			flipBit(t, memory, getFilePath(writeReplicaInfo, DataSuffix), areaOffset+needle.HeaderSize-1)
			for suffix, span := range erasedSpans {
				editFile(t, memory, getFilePath(writeReplicaInfo, suffix), func(contents []byte) []byte {
					clear(contents[span.Offset:span.End()])
					return contents
				})
			}
			require.Equal(t, []cluster.Sequence{1}, listServedNeedles(t, openShard(t, memory, writeReplicaInfo), records))
		})
	}
}
