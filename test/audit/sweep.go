package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// listObjects returns the IDs whose delete was acknowledged, the other IDs, and the time of the last such delete.
func (r *recorder) listObjects() (deleted, others []string, lastDeleteAck int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, object := range r.checker.objects {
		if object.deleteAck == 0 {
			others = append(others, id)
		} else {
			deleted = append(deleted, id)
			lastDeleteAck = max(lastDeleteAck, object.deleteAck)
		}
	}
	return deleted, others, lastDeleteAck
}

// sweepObjects reads each ID through gateways until it gets 200 or 404, which the checker then judges. An object that
// gives neither within a minute of the first refusal is reported as lost.
func (w *workload) sweepObjects(ctx context.Context, gateways, ids []string) {
	var group errgroup.Group
	group.SetLimit(16)
	var deadline atomic.Int64
	for _, id := range ids {
		group.Go(func() error {
			for attempt := 0; ctx.Err() == nil; attempt++ {
				result := w.readWhole(gateways[rand.IntN(len(gateways))], id)
				if result.Error == "" && (result.Status == http.StatusOK || result.Status == http.StatusNotFound) {
					break
				}
				deadline.CompareAndSwap(0, getTime()+int64(time.Minute))
				if attempt >= 3 && getTime() > deadline.Load() {
					detail := fmt.Sprintf("status %d, error %q at %s", result.Status, result.Error, result.Gateway)
					w.client.recorder.addEvent(event{Kind: kindFailure, Name: "P1 object unreadable", ID: id, Detail: detail})
					break
				}
				sleepContext(ctx, 200*time.Millisecond)
			}
			return nil
		})
	}
	_ = group.Wait()
}

// sweepSites reads every recorded object from each site, once the deadline of the last delete has passed.
func (w *workload) sweepSites(ctx context.Context, sites [][]string) {
	deleted, others, lastDeleteAck := w.client.recorder.listObjects()
	for _, gateways := range sites {
		w.sweepObjects(ctx, gateways, others)
	}
	sleepContext(ctx, time.Duration(lastDeleteAck-getTime())+deleteDeadline)
	for _, gateways := range sites {
		w.sweepObjects(ctx, gateways, deleted)
	}
}
