package store

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
)

// A disk is hung once maxStalledChecks checks in a row have found it stalled.
const (
	hangCheckInterval = time.Second
	maxStalledChecks  = 10
)

// RunUnlessHung returns the result of task. If the disk hangs or is released first, it cancels task and returns an
// error, while task may still be running.
func (d *Disk) RunUnlessHung(ctx context.Context, task func(context.Context, *Disk) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go d.runTask(ctx, func(ctx context.Context, d *Disk) { result <- task(ctx, d) })
	ticker := time.NewTicker(hangCheckInterval)
	defer ticker.Stop()
	for stalledCount := 0; stalledCount < maxStalledChecks; {
		select {
		case err := <-result:
			return err
		case <-d.released:
			return errcode.Errorf(errcode.Unavailable, "disk %s was removed", d.Path)
		case <-ticker.C:
			if stalledCount++; !d.Scheduler.IsStalled() && d.health.getOldestPending(d.store.clock.Now()) < protocol.StallTimeout {
				stalledCount = 0
			}
		}
	}
	return errcode.Errorf(errcode.Unavailable, "disk %s has not responded for %s", d.Path, maxStalledChecks*hangCheckInterval)
}
