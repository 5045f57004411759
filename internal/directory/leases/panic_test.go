package leases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

type panickingSource struct{ Source }

func (panickingSource) View(func(state.View) error) error { panic("corrupt block") }

func TestPanicInAStepEndsItsSession(t *testing.T) {
	table, source := newTable(t)
	source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Sequence: 1}}))
	request := newSubscriber(1).request
	_, err := table.RenewLease(t.Context(), protocol.RenewLeaseRequest{Session: request.Session})
	require.NoError(t, err)
	request.Step++
	table.source = panickingSource{source}
	require.Panics(t, func() { _, _ = table.RenewLease(t.Context(), request) })
	table.source = source
	for request.Subscribe = nil; request.Step <= 2; request.Step++ { // the repeat, and the step that would be granted without the tombstone
		response, err := table.RenewLease(t.Context(), request)
		require.False(t, response.Granted)
		require.Error(t, err)
		require.Equal(t, errcode.Conflict, errcode.GetCode(err))
	}
}
