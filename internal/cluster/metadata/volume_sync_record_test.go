package metadata

import (
	"encoding/json"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestVolumeSyncRecordsMergeInAnyOrder(t *testing.T) {
	syncRecords := []VolumeSyncRecord{{}}
	for length := range cluster.Sequence(3) {
		syncRecords = append(syncRecords, VolumeSyncRecord{Sealed: true, IsExact: true, FinalLength: length})
		for unanswered := range WriteReplicaSet(4) {
			accepted := NewNeedleSet(roaring.BitmapOf(uint32(unanswered)))
			syncRecords = append(syncRecords, VolumeSyncRecord{Sealed: true, FinalLength: length, Unanswered: unanswered, AcceptedLoss: accepted, LossEpoch: uint32(length % 2)})
		}
	}
	for _, first := range syncRecords {
		require.Equal(t, first, first.Merge(first))
		for _, second := range syncRecords {
			require.Equal(t, first.Merge(second), second.Merge(first))
			for _, third := range syncRecords {
				require.Equal(t, first.Merge(second).Merge(third), first.Merge(second.Merge(third)))
			}
		}
	}
}

func FuzzNeedleSet(f *testing.F) {
	f.Add(EncodeBitmap(roaring.BitmapOf(1, 2, 3, 1<<20)))
	f.Add([]byte{})
	f.Add([]byte{1, 2, 3})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var syncRecord, fromJSON, fromCBOR VolumeSyncRecord
		if syncRecord.AcceptedLoss.UnmarshalBinary(encoded) != nil {
			require.Zero(t, syncRecord)
		}
		require.Equal(t, syncRecord.AcceptedLoss.IsZero(), syncRecord.AcceptedLoss.ToBitmap().IsEmpty())
		text, err := json.Marshal(syncRecord)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &fromJSON))
		binary, err := cbor.Marshal(syncRecord)
		require.NoError(t, err)
		require.NoError(t, cbor.Unmarshal(binary, &fromCBOR))
		require.Equal(t, []VolumeSyncRecord{syncRecord, syncRecord}, []VolumeSyncRecord{fromJSON, fromCBOR})
	})
}
