package names_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
)

// A caller discards the object of a write that CancelWrite reports as without effect.
func TestEachPutOfABatchGetsTheResultOfItsOwnWrite(t *testing.T) {
	runWithSeparateRanges(t, func(t *testing.T, f fixture) {
		var puts []names.Put
		for index := range 60 {
			puts = append(puts, names.Put{Object: names.Object{Name: fmt.Sprint(f.listNames()[index%2], index)}, Condition: names.Condition{IfPresent: index%5 == 0}})
		}
		stopped := f.stopRange(cluster.SiteB, f.listNames()[1])
		results, counts := f.clients[0].PutCopies(t.Context(), f.bucket, puts), map[string]int{}
		for _, server := range stopped {
			server.Start()
		}
		f.pair.AwaitRanges()
		for index, result := range results {
			kind, isBound := "definite", result == nil
			if pending, isPending := errors.AsType[*names.PendingWriteError](result); isPending {
				hasEffect, err := f.clients[0].CancelWrite(t.Context(), pending.Write)
				require.NoError(t, err)
				kind, isBound = "pending", hasEffect && index%5 != 0
			} else {
				require.Equal(t, index%5 == 0, errors.Is(result, names.ErrObjectNotFound), "put %d: %v", index, result)
			}
			_, _, err := f.clients[0].GetObject(t.Context(), f.bucket.Name, puts[index].Object.Name)
			require.Equal(t, isBound, err == nil, "put %d: %v", index, result)
			counts[kind]++
		}
		require.Len(t, counts, 2)
	})
}
