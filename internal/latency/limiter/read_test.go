package limiter

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/cluster/errcode"
)

func TestReadsWithoutAnotherSourceQueueBesideRefusedHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(Options{Name: "memory", Capacity: 1})
		var reads sync.WaitGroup
		for range 20 {
			reads.Go(func() {
				if assert.NoError(t, l.AcquireForRead(t.Context(), 1, lastSourceWait)) {
					time.Sleep(burstTimeout / 25)
					l.Release(1)
				}
			})
			synctest.Wait()
			assert.ErrorIs(t, l.AcquireForRead(t.Context(), 1, 50*time.Millisecond), errcode.ErrBusy)
		}
		reads.Wait()
		assert.True(t, l.TryAcquire(1))
		assert.Equal(t, errcode.Overloaded, errcode.GetCode(l.AcquireForRead(t.Context(), 1, 0)))
	})
}
