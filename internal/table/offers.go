package table

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// An offered write crosses the link beside its needle, and the group on that side executes it once its stores have the needle.
// If that is not the key's home, the home leader delegates the write, and reserves the key until it has the outcome.
// So no row ever names a needle that a site lacks. See journal/decisions/directory/one-round-trip.md.

const (
	// appendTimeout bounds the wait for the stores, and so the delay of the writer's hedge.
	appendTimeout = 50 * time.Millisecond
	// requiredReplicaCount is the number of a site's write replicas that make an append durable.
	requiredReplicaCount = 2
)

var (
	errDelegationUnknown = errcode.Errorf(errcode.Unavailable, "the outcome of the delegated write is unknown, because a group has begun another epoch or trimmed its receipts")
	errNotCaughtUp       = errcode.Errorf(errcode.Unavailable, "the name table has yet to import the latest writes of the other site's group")
)

// isAppendDurable asks the stores of this site.
func (l *leader) isAppendDurable(ctx context.Context, remote protocol.RemoteAppend) bool {
	if len(remote.Replicas) > cluster.MaxWriteReplicasPerSite {
		return false
	}
	results := make(chan error, len(remote.Replicas))
	for _, replica := range remote.Replicas {
		go func() {
			request := protocol.AwaitedAppend{WriteReplica: replica.WriteReplica, Needle: remote.Needle, HeaderChecksum: remote.HeaderChecksum}
			_, err := rpc.Call(ctx, l.options.Client, cluster.Endpoint{Site: remote.Site, Address: replica.Address}, protocol.AwaitAppend, request)
			results <- err
		}()
	}
	confirmedCount := 0
	for pendingCount := len(remote.Replicas); confirmedCount < requiredReplicaCount && confirmedCount+pendingCount >= requiredReplicaCount; pendingCount-- {
		if <-results == nil {
			confirmedCount++
		}
	}
	return confirmedCount == requiredReplicaCount
}

// canExecuteOffer reports whether this site has the needle, and for a delegated write all earlier writes of its key.
func (l *leader) canExecuteOffer(ctx context.Context, remote protocol.RemoteAppend, delegation *protocol.DelegatedWrite) bool {
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	return l.GetClusterVersion() >= cluster.Version6 && l.isAppendDurable(ctx, remote) && (delegation == nil || l.awaitImports(ctx, delegation.OutboxEnd) == nil)
}

// awaitCatchUp precedes each write, because the peer may have written any key under an earlier epoch of either group.
func (l *leader) awaitCatchUp(ctx context.Context) error {
	if l.checkCatchUp(l.machine.GetMeta()) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, pair.LinkTimeout, errNotCaughtUp)
	defer cancel()
	return l.awaitImports(ctx, 0)
}

func (l *leader) checkCatchUp(meta state.Meta) error {
	if l.imports.checkEnd(meta.PeerMark.Epoch, 0) != nil {
		return errNotCaughtUp
	}
	return nil
}

// drainWrites ends the writes that were planned before this leader accepted the peer's epoch. A merging peer reverts its
// delegated writes to the rows that it looks up, which would undo those.
func (l *leader) drainWrites(ctx context.Context) error {
	if l.checkCatchUp(l.machine.GetMeta()) == nil {
		return nil
	}
	unlock, err := l.locks.lockGroup(ctx)
	if err == nil {
		unlock()
	}
	return err
}

// delegateWrite declines a key that another write holds, so a hot key does not take a round trip for each write.
func (l *leader) delegateWrite(ctx context.Context, request protocol.TableWrite) (response protocol.TableWriteResponse, _ error) {
	release, isReserved := l.reservations.tryLockKey(uint64(request.Hash))
	var meta state.Meta
	requiredVersion := l.loadRequirement(request)
	err := l.viewWithPermit(ctx, func(view state.View) (err error) {
		if meta, err = l.machine.ReadMeta(view); err != nil {
			return err
		} else if meta.Mark.Epoch != l.epoch {
			return errcode.ErrNotLeader
		} else if err := checkRowVersion(meta, requiredVersion); err != nil {
			return err
		}
		return l.checkCatchUp(meta)
	})
	response = l.describePosition(meta)
	response.DelegateBase = l.imports.getPeerBase()
	// The peer may get several attempts, so its refusal of a base would leave the outcome unknown. The margin prevents that.
	response.IsBaseStale = request.ID.Base.Incarnation != response.DelegateBase.Incarnation || request.ID.Base.Sequence+keptReceiptCount/2 < response.DelegateBase.Sequence
	if response.IsDeclined = !isReserved && !response.IsBaseStale; err != nil || response.IsDeclined || response.IsBaseStale {
		release()
		return response, err
	}
	delegation := protocol.DelegatedWrite{Write: request, SenderEpoch: l.epoch, ReceiverEpoch: meta.PeerMark.Epoch, OutboxEnd: meta.OutboxEnd, Version: meta.Version}
	delegation.Write.Hash, delegation.Write.IsAwaited = request.Hash.GetDelegatedHash(), true
	results := make(chan *protocol.TableWriteResponse, 1)
	go func() {
		result := l.awaitDelegation(delegation)
		release()
		results <- result
	}()
	for poll := time.Tick(pair.PollInterval); ; {
		select {
		case result := <-results:
			if result == nil || result.IsBaseStale {
				return response, errDelegationUnknown
			}
			result.DelegateBase, result.Base, result.Continuity = result.Base, response.Base, response.Continuity
			return *result, l.checkFence()
		case <-poll:
			if err := l.sender.CheckLink(); err != nil {
				return response, err
			}
		case <-ctx.Done():
			return response, context.Cause(ctx)
		}
	}
}

// awaitDelegation returns the peer's response, once this group has the write and no repetition can take effect. It returns
// nil once either group has begun another epoch, since writes then wait for the peer's outbox.
func (l *leader) awaitDelegation(delegation protocol.DelegatedWrite) *protocol.TableWriteResponse {
	pushed, remove := l.waiters.addWaiter(delegation.Write.ID.Nonce)
	defer remove()
	for poll := time.Tick(pair.PollInterval); ; delegation.Write.Append = &(protocol.RemoteAppend{Site: delegation.Write.Append.Site}) {
		// The call outlasts a pushed response, so that the peer passes the write's mark to its nodes.
		called := make(chan *protocol.TableWriteResponse, 1)
		go l.callDelegate(delegation, called)
		for isPending := true; isPending; {
			select {
			case response := <-pushed:
				return &response
			case response := <-called:
				if isPending = false; response != nil {
					return response
				}
			case <-poll:
			}
			if l.lifetime.Err() != nil || l.machine.GetMeta().PeerMark.Epoch != delegation.ReceiverEpoch {
				return nil
			}
		}
	}
}

// callDelegate yields nil, after a delay, if the outcome is unknown.
func (l *leader) callDelegate(delegation protocol.DelegatedWrite, results chan<- *protocol.TableWriteResponse) {
	ctx, cancel := context.WithTimeout(l.lifetime, pair.GetPushTimeout(0))
	defer cancel()
	response, err := callPeer(ctx, l, protocol.DelegateTableWrite, delegation)
	if err != nil {
		wakeup.Sleep(l.lifetime, commitRetryDelay)
		results <- nil
		return
	}
	results <- &response
}

// executeDelegatedWrite serves protocol.DelegateTableWrite.
func (l *leader) executeDelegatedWrite(ctx context.Context, delegation protocol.DelegatedWrite) (none protocol.TableWriteResponse, _ error) {
	if remote := delegation.Write.Append; remote == nil || remote.Site != l.options.Endpoint.Site {
		return none, errcode.Errorf(errcode.Invalid, "a delegated write needs an Append in site %s", l.options.Endpoint.Site)
	} else if delegation.ReceiverEpoch != l.epoch || delegation.SenderEpoch != l.machine.GetMeta().PeerMark.Epoch {
		return none, state.ErrEpochEnded
	}
	response, err := l.executeWrite(ctx, protocol.TableBatch{Write: delegation.Write}, &delegation)
	if err == nil && response.IsBaseStale { // an earlier attempt may have been executed
		err = l.sender.AwaitConfirmedEnd(ctx, response.Base.Sequence)
	}
	return response, err
}

// planDelegatedWrite plans as the home leader would. A restore takes the site that has written a row from its HashRange.
func (l *leader) planDelegatedWrite(view state.View, delegation protocol.DelegatedWrite) (state.Write, error) {
	request := delegation.Write
	request.Hash = request.Hash.GetDelegatedHash()
	write, err := l.planWrite(view, request)
	for index := range write.Rows {
		write.Rows[index].HashRange = delegation.Write.Hash.GetRange()
	}
	write.PeerEpoch, write.PeerVersion = delegation.SenderEpoch, delegation.Version
	return write, err
}
