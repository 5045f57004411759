package store

import (
	"context"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/volume"
	"github.com/mipic/haystore/internal/wakeup"
)

var errRemovalOrdered = rpc.Errorf(rpc.CodeConflict, "directory ordered the removal of the copy")

// remover executes one disk's removal orders, which are the only cause for which a finished copy is removed.
// It never retries by itself, because the directory repeats an order until it is acknowledged.
type remover struct {
	disk   *Disk
	wakeup wakeup.Signal

	mutex sync.Mutex
	// pending comes from the last heartbeat reply.
	pending []rpc.RemovalOrder
	// completed is kept until a heartbeat has delivered it.
	completed []rpc.RemovalOrder
}

func (r *remover) listCompleted() []rpc.RemovalOrder {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.completed)
}

// updateOrders applies a heartbeat and its reply. Both lists may include the orders of other disks.
func (r *remover) updateOrders(delivered, ordered []rpc.RemovalOrder) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = nil
	for _, order := range ordered {
		if order.Disk == r.disk.ID && !r.disk.isClone.Load() && !slices.Contains(r.completed, order) {
			r.pending = append(r.pending, order)
			r.wakeup.Notify()
		}
	}
	r.completed = slices.DeleteFunc(r.completed, func(order rpc.RemovalOrder) bool { return slices.Contains(delivered, order) })
}

func (r *remover) executeOrders(ctx context.Context) {
	for ctx.Err() == nil {
		order, exists := r.takeOrder()
		if !exists {
			r.wakeup.WaitIndefinitely(ctx)
		} else if r.disk.removeCopy(volume.Name{Volume: order.Volume, Copy: order.Copy}) {
			r.mutex.Lock()
			r.completed = append(r.completed, order)
			r.mutex.Unlock()
		}
	}
}

func (r *remover) takeOrder() (order rpc.RemovalOrder, exists bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.pending) == 0 {
		return order, false
	}
	order, r.pending = r.pending[0], r.pending[1:]
	return order, true
}

// removeCopy reports whether the copy is durably absent and can never appear.
func (d *Disk) removeCopy(name volume.Name) bool {
	if d.isNewerVersion(name) {
		return false
	}
	if d.store.claims.revokeClaim(name, errRemovalOrdered).writer != nil {
		return false // the writer could still create the file, which no later order would name
	}
	var err error
	if held := d.unmountCopy(name); held != nil {
		err = held.Remove()
		d.logger.Debug("copy removed", "volume", name.Volume, "copy", name.Copy, "error", err)
	} else {
		err = d.files.Remove(name) // unreadable, half removed by an earlier attempt, or absent
	}
	if err != nil {
		d.recordWriteError(err)
		return false
	}
	d.store.metrics.removals.Inc()
	d.refreshSpace()
	return true
}
