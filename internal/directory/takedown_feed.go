package directory

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	maxTakedownPageBytes = 1 << 20
	// maxLeaseDuration includes a margin for a subscriber whose clock runs slowly.
	maxLeaseDuration = protocol.TakedownLease + 100*time.Millisecond
	// peerSubscriberTimeout allows for a lease and an election.
	peerSubscriberTimeout  = maxLeaseDuration + 3*time.Second
	subscriberPollInterval = 2 * time.Millisecond
)

// takedownFeed wakes the calls of protocol.FollowTakedowns, and remembers what their subscribers have.
type takedownFeed struct {
	mutex sync.Mutex
	// changed is closed and replaced after each takedown.
	changed     chan struct{}
	subscribers map[string]takedownSubscriber
}

type takedownSubscriber struct {
	version  uint64
	polledAt time.Time
}

func newTakedownFeed() *takedownFeed {
	return &takedownFeed{changed: make(chan struct{}), subscribers: map[string]takedownSubscriber{}}
}

func (f *takedownFeed) HandleChanges(changes state.Changes) {
	if changes.Meta.TakedownVersion > changes.PreviousVersion {
		f.HandleRestore()
	}
}

func (f *takedownFeed) HandleRestore() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	close(f.changed)
	f.changed = make(chan struct{})
}

// recordPoll returns a channel that the next takedown closes.
func (f *takedownFeed) recordPoll(subscriber string, version uint64) <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.subscribers[subscriber] = takedownSubscriber{version: version, polledAt: time.Now()}
	return f.changed
}

func (f *takedownFeed) hasSubscriberBelow(version uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.subscribers, func(_ string, subscriber takedownSubscriber) bool {
		return time.Since(subscriber.polledAt) > maxLeaseDuration
	})
	for _, subscriber := range f.subscribers {
		if subscriber.version < version {
			return true
		}
	}
	return false
}

// awaitSubscribers returns once no lease omits a takedown of version or below, all of which preceded committedAt.
func (l *leader) awaitSubscribers(ctx context.Context, version uint64, committedAt time.Time) error {
	for time.Since(committedAt) < maxLeaseDuration && (time.Since(l.termStartedAt) < maxLeaseDuration || l.takedowns.hasSubscriberBelow(version)) {
		if wakeup.Sleep(ctx, subscriberPollInterval); ctx.Err() != nil {
			return errcode.ErrNotLeader // unless the caller has left
		}
	}
	return nil
}

// serveAwaitTakedownSubscribers serves protocol.AwaitTakedownSubscribers.
func (l *leader) serveAwaitTakedownSubscribers(ctx context.Context, none protocol.Empty) (protocol.Empty, error) {
	if err := l.state.Group.AwaitReadBarrier(ctx); err != nil {
		return none, err
	}
	return none, l.awaitSubscribers(ctx, l.state.GetMeta().TakedownVersion, time.Now())
}

func (l *leader) awaitPeerSubscribers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peerSubscriberTimeout)
	defer cancel()
	_, err := rpc.CallDirectory(ctx, l.options.PeerDirectory, protocol.AwaitTakedownSubscribers, protocol.Empty{})
	return err
}

// followTakedowns serves protocol.FollowTakedowns.
func (l *leader) followTakedowns(ctx context.Context, request protocol.FollowTakedownsRequest) (page protocol.TakedownPage, _ error) {
	var confirmedVersion uint64 // a cursor of another history confirms nothing
	if applied := l.state.GetMeta(); request.Cursor.Incarnation == applied.Incarnation && request.Cursor.Version <= applied.TakedownVersion {
		confirmedVersion = request.Cursor.Version
	}
	changed := l.takedowns.recordPoll(request.Subscriber, confirmedVersion)
	meta, err := l.state.AwaitImportedBarrier(ctx)
	if err != nil {
		return page, err
	} else if meta.ClusterVersion < cluster.Version6 {
		return page, errcode.Errorf(errcode.UpgradePending, "the takedown log needs cluster version %d, and the committed one is %d", cluster.Version6, meta.ClusterVersion)
	}
	if request.Cursor.Incarnation == meta.Incarnation && request.Cursor.Version == meta.TakedownVersion {
		select {
		case <-changed:
		case <-time.After(protocol.TakedownPoll):
		case <-ctx.Done():
			return page, errcode.ErrNotLeader // unless the caller has left
		}
	}
	err = l.state.View(func(view state.View) (err error) {
		page, err = view.ReadTakedowns(request.Cursor, maxTakedownPageBytes)
		return err
	})
	return page, err
}

// findDeletedNeedles serves protocol.FindDeletedNeedles.
func (d *Directory) findDeletedNeedles(ctx context.Context, needles []cluster.NeedleKey) (deleted []cluster.NeedleKey, _ error) {
	_, err := d.state.AwaitImportedBarrier(ctx) // table servers outlast a rollback of their directory
	if err == nil {
		err = d.state.View(func(view state.View) (err error) {
			deleted, err = view.FindDeletedNeedles(needles)
			return err
		})
	}
	if err != nil {
		return nil, errcode.Errorf(errcode.Unavailable, "read the tombstones: %v", err)
	}
	return deleted, nil
}
