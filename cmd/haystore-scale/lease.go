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
	backoffStep          = 40 * time.Millisecond
	maxBackoff           = time.Second
)

// Names under which the statistics list step 0 and repeated steps.
const (
	probeCall  = "RenewLease (probe)"
	repeatCall = "RenewLease (repeat)"
)

// leaseClient follows the protocol of package lease, but only with the members of the node's own site.
type leaseClient struct {
	*simulatedNode
	// volumeIndexes lists the store's volumes in ascending order, and versions the cursor of each.
	volumeIndexes []uint32
	versions      []uint64
	memberIndex   int
}

// leaseSession names a session and its next step.
type leaseSession struct {
	member   cluster.Endpoint
	id, step uint64
}

func (n *simulatedNode) renewLeases(ctx context.Context) {
	c := leaseClient{simulatedNode: n, memberIndex: rand.N(len(n.directory.Members))}
	for _, ref := range slices.Concat(n.copies...) {
		c.volumeIndexes = append(c.volumeIndexes, ref.volumeIndex)
	}
	slices.Sort(c.volumeIndexes)
	c.versions = make([]uint64, len(c.volumeIndexes))
	for current := c.openSession(ctx); ctx.Err() == nil; {
		current = c.runSession(ctx, current)
	}
}

// openSession probes one member after another until an empty session is granted or ctx ends.
func (c *leaseClient) openSession(ctx context.Context) leaseSession {
	for failureCount := 1; ; failureCount++ {
		c.memberIndex = (c.memberIndex + 1) % len(c.directory.Members)
		opened := leaseSession{member: c.directory.Members[c.memberIndex], id: rand.Uint64(), step: 1}
		if _, err := c.sendStep(ctx, probeCall, opened.member, rpc.RenewLeaseRequest{Session: opened.id}, leaseTimeout); err == nil || ctx.Err() != nil {
			return opened
		}
		wakeup.Sleep(ctx, min(backoffStep*time.Duration(failureCount), maxBackoff))
	}
}

func (c *leaseClient) sendStep(ctx context.Context, callName string, member cluster.Endpoint, request rpc.RenewLeaseRequest,
	timeout time.Duration,
) (rpc.RenewLeaseResponse, error) {
	sentAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := rpc.RenewLease.Call(ctx, c.directory.Client, member, request)
	c.recorder.recordCall(callName, sentAt, err)
	return response, err
}

// completeStep returns the response to request, or else the session that replaces the one with member.
func (c *leaseClient) completeStep(ctx context.Context, member cluster.Endpoint, request rpc.RenewLeaseRequest,
	isCostly bool,
) (_ rpc.RenewLeaseResponse, successor *leaseSession) {
	timeout := leaseTimeout
	if isCostly {
		timeout = catchUpTimeout
	}
	response, err := c.sendStep(ctx, rpc.RenewLease.Name, member, request, timeout)
	if err == nil {
		return response, nil
	}
	opened := c.openSession(ctx)
	if isCostly && rpc.GetCode(err) != rpc.CodeConflict {
		if response, err = c.sendStep(ctx, repeatCall, member, request, leaseTimeout); err == nil {
			return response, nil
		}
	}
	return response, &opened
}

// runSession subscribes to all volumes and renews their lease until the session is lost. It returns its successor.
func (c *leaseClient) runSession(ctx context.Context, current leaseSession) leaseSession {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	changed, renewed := wakeup.NewSignal(), wakeup.NewSignal()
	startWatcher := sync.OnceFunc(func() { watcher.Go(func() { c.awaitTombstones(ctx, current.member, current.id, changed, renewed) }) })
	incarnation := keys[current.member.Site].GetIncarnation()
	// The first grantedCount volumes have reached grantedVersion.
	grantedCount, grantedVersion := 0, uint64(0)
	for sentCount, isGranted := 0, true; ; current.step++ {
		request := rpc.RenewLeaseRequest{Session: current.id, Step: current.step}
		for ; isGranted && sentCount < len(c.versions) && len(request.Subscribe) < subscriptionPageSize; sentCount++ {
			request.Subscribe = append(request.Subscribe, rpc.Subscription{
				Volume: getVolumeID(int(c.volumeIndexes[sentCount])), Cursor: rpc.Cursor{Incarnation: incarnation, Version: c.versions[sentCount]},
			})
		}
		sentAt := time.Now()
		response, successor := c.completeStep(ctx, current.member, request, !isGranted || len(c.versions) >= minCostlyVolumeCount)
		if successor != nil {
			for index := range grantedCount {
				c.versions[index] = max(c.versions[index], grantedVersion)
			}
			return *successor
		}
		c.recorder.addRecords(len(response.Updates))
		for _, update := range response.Updates {
			index, _ := slices.BinarySearch(c.volumeIndexes, uint32(update.Volume.GetCounter()))
			c.versions[index] = update.Cursor.Version
		}
		if isGranted = response.Granted; isGranted {
			grantedCount, grantedVersion = sentCount, response.Cursor.Version
		}
		if !isGranted || sentCount < len(c.versions) {
			continue
		}
		c.recorder.recordLeaseAge(c.leaseStart.Swap(&sentAt))
		startWatcher()
		renewed.Notify()
		changed.Wait(ctx, renewalInterval-rand.N(renewalInterval/4)-time.Since(sentAt))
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
