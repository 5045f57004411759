package lease

import (
	"context"
	"sync"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// watcher keeps one AwaitTombstones call pending on the current session. It affects only how soon a delete is
// visible, never safety. Its methods are called by Client.Run.
type watcher struct {
	client  *Client
	session *session
	renewed wakeup.Signal
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// watchSession moves the watch to current, which may be nil.
func (w *watcher) watchSession(ctx context.Context, current *session) {
	if current == w.session {
		return
	}
	w.stopWatching()
	if current == nil {
		return
	}
	ctx, w.cancel = context.WithCancel(ctx)
	w.session = current
	w.running.Go(func() { w.pollSession(ctx) })
}

func (w *watcher) stopWatching() {
	if w.session != nil {
		w.cancel()
		w.running.Wait()
		w.session = nil
	}
}

func (w *watcher) pollSession(ctx context.Context) {
	client, endpoint := w.client.directories[w.session.member.site].Client, w.session.endpoint
	for ctx.Err() == nil {
		callCtx, cancel := context.WithTimeout(ctx, protocol.MaxLongPoll+minCallTimeout)
		response, err := rpc.Call(callCtx, client, endpoint, protocol.AwaitTombstones, protocol.AwaitTombstonesRequest{Session: w.session.id})
		cancel()
		if err == nil && (!response.Changed || w.addPushed(response.Updates)) {
			continue
		}
		// After an error too: the renewal finds out whether the member or the session is gone.
		w.awaitRenewal(ctx)
		if err != nil {
			wakeup.Sleep(ctx, maxBackoff)
		}
	}
}

// addPushed reports whether there were updates, and all were valid.
func (w *watcher) addPushed(updates []protocol.TombstoneUpdate) bool {
	c := w.client
	c.filterUpdates(updates)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, update := range updates {
		tombstones, err := metadata.DecodeBitmap(update.Bitmap)
		if err != nil {
			return false
		}
		if volume := c.machine.volumes[update.Volume]; volume != nil {
			c.machine.addTombstones(volume, tombstones)
		}
	}
	for _, disk := range c.machine.trackers {
		disk.changed.Notify()
	}
	return len(updates) > 0
}

// awaitRenewal requests a renewal and waits for one, before which the member would only repeat its signal.
func (w *watcher) awaitRenewal(ctx context.Context) {
	select {
	case <-w.renewed:
	default:
	}
	w.client.mutex.Lock()
	w.client.machine.signalChange(w.session)
	w.client.mutex.Unlock()
	w.client.wakeup.Notify()
	w.renewed.Wait(ctx, renewalInterval)
}
