package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func TestEveryStartOfADrainIsAnEvent(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	machine.AddStore("one", 1, 1)
	received := newInbox()
	machine.Observe = received.HandleChanges
	for range 2 {
		machine.MustApply(state.SetDraining{Node: "one"})
		machine.MustApply(state.SetDraining{Node: "one", Draining: true})
		for _, isDraining := range []bool{false, true, true} {
			received.HandleChanges(state.Changes{Meta: machine.MustGetMeta(), Disks: []state.Disk{{ID: 2, Draining: isDraining}}})
		}
		require.Equal(t, []cluster.DiskID{1, 2}, received.takeEvents(time.Now()).disks)
	}
}
