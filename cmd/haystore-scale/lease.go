package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

// These equal the settings of package lease, whose client would keep 90 GB of tombstones for the default model.
const (
	renewalInterval      = rpc.LeaseDuration / 5
	leaseTimeout         = 3 * time.Second
	catchUpTimeout       = 10 * time.Second
	minCostlyVolumeCount = 1024
	subscriptionPageSize = 4096
	sessionBackoff       = 200 * time.Millisecond
)

// subscriptions holds a store's volumes in ascending order, and the version of the tombstones of each.
type subscriptions struct {
	volumeIndexes []uint32
	versions      []uint64
}

// renewLeases keeps a session with one member of the node's own site, and moves to the next after a failure.
func (n *simulatedNode) renewLeases(ctx context.Context) {
	var held subscriptions
	for _, ref := range slices.Concat(n.copies...) {
		held.volumeIndexes = append(held.volumeIndexes, ref.volumeIndex)
	}
	slices.Sort(held.volumeIndexes)
	held.versions = make([]uint64, len(held.volumeIndexes))
	for member := rand.N(len(n.directory.Members)); ctx.Err() == nil; member++ {
		n.runSession(ctx, n.directory.Members[member%len(n.directory.Members)], held)
		wakeup.Sleep(ctx, sessionBackoff)
	}
}

func (n *simulatedNode) runSession(ctx context.Context, member cluster.Endpoint, held subscriptions) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	changed, renewed := wakeup.NewSignal(), wakeup.NewSignal()
	request := rpc.RenewLeaseRequest{Session: rand.Uint64()}
	session := request.Session
	startWatcher := sync.OnceFunc(func() { watcher.Go(func() { n.awaitTombstones(ctx, member, session, changed, renewed) }) })
	incarnation := keys[member.Site].GetIncarnation()
	for sentCount, isGranted := 0, true; ; request.Step++ {
		request.Subscribe = nil
		for ; isGranted && sentCount < len(held.versions) && len(request.Subscribe) < subscriptionPageSize; sentCount++ {
			request.Subscribe = append(request.Subscribe, rpc.Subscription{
				Volume: getVolumeID(int(held.volumeIndexes[sentCount])), Cursor: rpc.Cursor{Incarnation: incarnation, Version: held.versions[sentCount]},
			})
		}
		sentAt := time.Now()
		timeout := leaseTimeout
		if request.Step > 0 && (!isGranted || len(held.versions) >= minCostlyVolumeCount) {
			timeout = catchUpTimeout
		}
		callCtx, cancelCall := context.WithTimeout(ctx, timeout)
		response, err := rpc.RenewLease.Call(callCtx, n.directory.Client, member, request)
		cancelCall()
		n.recorder.recordCall(rpc.RenewLease.Name, sentAt, err)
		if err != nil {
			return
		}
		n.recorder.addRecords(len(response.Updates))
		for _, update := range response.Updates {
			index, _ := slices.BinarySearch(held.volumeIndexes, uint32(update.Volume.GetCounter()))
			held.versions[index] = update.Cursor.Version
		}
		if isGranted = response.Granted; !isGranted || sentCount < len(held.versions) {
			continue
		}
		n.recorder.recordLeaseAge(n.leaseStart.Swap(&sentAt))
		startWatcher()
		renewed.Notify()
		changed.Wait(ctx, renewalInterval-rand.N(renewalInterval/4))
	}
}

func (n *simulatedNode) awaitTombstones(ctx context.Context, member cluster.Endpoint, session uint64, changed, renewed wakeup.Signal) {
	for ctx.Err() == nil {
		response, err := rpc.AwaitTombstones.Call(ctx, n.directory.Client, member, rpc.AwaitTombstonesRequest{Session: session})
		if err == nil && !response.Changed {
			continue
		}
		select {
		case <-renewed:
		default:
		}
		changed.Notify()
		renewed.Wait(ctx, renewalInterval)
	}
}
