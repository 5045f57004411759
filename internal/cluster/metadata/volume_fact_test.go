package metadata

import (
	"encoding/json"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestVolumeFactsMergeInAnyOrder(t *testing.T) {
	facts := []VolumeFact{{}}
	for length := range cluster.Sequence(3) {
		facts = append(facts, VolumeFact{Sealed: true, IsExact: true, FinalLength: length})
		for unanswered := range WriteReplicaSet(4) {
			accepted := NewNeedleSet(roaring.BitmapOf(uint32(unanswered)))
			facts = append(facts, VolumeFact{Sealed: true, FinalLength: length, Unanswered: unanswered, AcceptedLoss: accepted, LossEpoch: uint32(length % 2)})
		}
	}
	for _, first := range facts {
		require.Equal(t, first, first.Merge(first))
		for _, second := range facts {
			require.Equal(t, first.Merge(second), second.Merge(first))
			for _, third := range facts {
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
		var fact, fromJSON, fromCBOR VolumeFact
		if fact.AcceptedLoss.UnmarshalBinary(encoded) != nil {
			require.Zero(t, fact)
		}
		require.Equal(t, fact.AcceptedLoss.IsZero(), fact.AcceptedLoss.ToBitmap().IsEmpty())
		text, err := json.Marshal(fact)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &fromJSON))
		binary, err := cbor.Marshal(fact)
		require.NoError(t, err)
		require.NoError(t, cbor.Unmarshal(binary, &fromCBOR))
		require.Equal(t, []VolumeFact{fact, fact}, []VolumeFact{fromJSON, fromCBOR})
	})
}
