package table_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

func TestRestoredGarbageStaysWhileItsSuccessorIsDiscarded(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		base := f.restartWithGarbageDelay(0)
		bindPart := func(key string, sequence int) {
			write := newBinding(key, newPartID(sequence))
			write.GuardKey = []byte(key)
			f.writeInSiteA(base, write)
		}
		var checkedSequences []cluster.Sequence
		f.isDiscarded = func(_ context.Context, needle cluster.NeedleKey) (bool, error) {
			checkedSequences = append(checkedSequences, needle.Sequence)
			return needle.Sequence == 2, nil
		}
		bindPart("abandoned", 1)
		bindPart("abandoned", 2)
		bindPart("acknowledged", 3)
		bindPart("acknowledged", 4)
		restoreMarker := newBinding(protocol.IncompleteRestoreKey)
		f.writeInSiteA(base, restoreMarker)
		bindPart("later", 5)
		bindPart("later", 6)
		time.Sleep(time.Minute)
		require.Equal(t, []objectid.ID{newPartID(3), newPartID(5)}, f.collectGarbage(nil))
		require.Equal(t, []cluster.Sequence{2, 4}, checkedSequences, "only restored rows cost a lookup")

		bindPart("abandoned", 7)
		time.Sleep(time.Minute)
		require.Equal(t, []objectid.ID{newPartID(1), newPartID(2)}, f.collectGarbage(nil))
	})
}
