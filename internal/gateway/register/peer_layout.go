package register

import (
	"context"
	"math/rand/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// FetchLayout sends protocol.FetchRegisterLayout.
type FetchLayout func(_ context.Context, member cluster.Endpoint, knownRevision uint64) (protocol.RegisterLayoutUpdate, error)

// ServeLayout serves protocol.FetchRegisterLayout.
func (t *Table) ServeLayout(_ context.Context, knownRevision uint64) (update protocol.RegisterLayoutUpdate, _ error) {
	layout := t.GetLayout()
	if update.Revision = layout.GetRevision(); update.Revision > knownRevision {
		update.Layout = layout
	}
	return update, nil
}

// fetchMissedLayouts asks random members for the layout of an epoch that the table knows only from a request, until ctx
// ends. Without it, the table would refuse proposers that it cannot redirect for as long as the directory is away.
func (t *Table) fetchMissedLayouts(ctx context.Context, fetch FetchLayout) {
	for ctx.Err() == nil {
		t.mutex.Lock()
		epoch := t.epoch
		t.mutex.Unlock()
		wakeup.Sleep(ctx, protocol.HeartbeatInterval) // the directory normally answers meanwhile
		layout := t.GetLayout()
		if layout == nil || layout.GetEpoch() >= epoch {
			continue
		}
		if member := layout.Members[rand.N(len(layout.Members))]; member.EndEpoch == 0 {
			callCtx, cancel := context.WithTimeout(ctx, CallTimeout)
			update, err := fetch(callCtx, member.Endpoint, layout.Revision)
			if cancel(); err == nil {
				t.SetLayout(update.Layout)
			}
		}
	}
}
