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
)

const (
	maxTakedownPageBytes = 1 << 20
	// subscriberTimeout bounds the wait of a takedown for the subscribers. The lease of one that has failed ends later.
	subscriberTimeout      = 500 * time.Millisecond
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
func (f *takedownFeed) recordPoll(request protocol.FollowTakedownsRequest) <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.subscribers[request.Subscriber] = takedownSubscriber{version: request.Cursor.Version, polledAt: time.Now()}
	return f.changed
}

func (f *takedownFeed) hasSubscriberBelow(version uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.subscribers, func(_ string, subscriber takedownSubscriber) bool {
		return time.Since(subscriber.polledAt) > protocol.TakedownLease
	})
	for _, subscriber := range f.subscribers {
		if subscriber.version < version {
			return true
		}
	}
	return false
}

// awaitSubscribers lets a listing that follows a takedown omit its names, unless a subscriber has failed.
func (f *takedownFeed) awaitSubscribers(ctx context.Context, version uint64) {
	ctx, cancel := context.WithTimeout(ctx, subscriberTimeout)
	defer cancel()
	for ctx.Err() == nil && f.hasSubscriberBelow(version) {
		wakeup.Sleep(ctx, subscriberPollInterval)
	}
}

// followTakedowns serves protocol.FollowTakedowns.
func (l *leader) followTakedowns(ctx context.Context, request protocol.FollowTakedownsRequest) (page protocol.TakedownPage, _ error) {
	changed := l.takedowns.recordPoll(request)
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
	err := d.state.Group.AwaitReadBarrier(ctx)
	if err == nil {
		_, err = d.state.GetUsableMeta()
	}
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
