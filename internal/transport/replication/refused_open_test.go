package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestRefusedOpenClosesTheOtherCopy(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint("replica ", index), func(t *testing.T) {
			// A stall of finishTimeout, or a change of the relay, would leave the close to reattachTimeout.
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, rpctest.NewMemoryCluster(t), 1<<30)
				f.nodes[index].refusesOpen.Store(true)
				f.openLog(f.nodes[4:]...)
				waittest.WaitUntil(t, "the log fails", func() bool { return f.log.GetStatus().Failure != nil })
				other := f.nodes[index^1]
				waittest.WaitUntil(t, "the other copy is open", func() bool { return other.observe.Load() != nil })
				f.log.Close()
				time.Sleep(finishTimeout)
				require.True(t, other.isClosed.Load())
			})
		})
	}
}
