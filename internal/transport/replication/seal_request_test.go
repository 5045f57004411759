package replication

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestSealRequestOfAnyStoreReachesTheLogAndEndsNothing(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint("replica ", index), func(t *testing.T) {
			f := newFixture(t, 1<<30)
			f.openLog(f.nodes[2:4]...)
			f.commitEntry(appendContent(f.log, 10))
			require.False(t, f.log.GetStatus().IsNearlyFull)
			(*f.nodes[index].observe.Load())(1, protocol.ErrSealRequested)
			waittest.WaitUntil(t, "the log is nearly full", func() bool { return f.log.GetStatus().IsNearlyFull })
			f.commitEntry(appendContent(f.log, 10))
			require.Equal(t, markReplica(index), f.log.GetStatus().SealRequesters)
			require.NoError(t, f.log.GetStatus().Failure)
		})
	}
}
