package replication

import (
	"fmt"
	"testing"

	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRefusedOpenClosesTheOtherCopy(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint("replica ", index), func(t *testing.T) {
			f := newFixture(t, 1<<30)
			f.nodes[index].refusesOpen.Store(true)
			f.openLog(f.nodes[4:]...)
			waittest.WaitUntil(t, "the log fails", func() bool { return f.log.GetStatus().Failure != nil })
			other := f.nodes[index^1]
			waittest.WaitUntil(t, "the other copy is open", func() bool { return other.observe.Load() != nil })
			f.log.Close()
			waittest.WaitUntil(t, "the other copy is closed", other.isClosed.Load)
		})
	}
}
