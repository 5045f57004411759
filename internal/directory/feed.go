package directory

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// Every gateway fetches every batch, so the least time between two grows with the site. Until a gateway has a
	// new volume's route it calls LookupNeedle.
	publishIntervalPerNode = time.Millisecond
	minPublishInterval     = 100 * time.Millisecond
	maxPublishInterval     = time.Second
	maxFeedPage            = 8192
	// maxSharedPages bounds the pages that a batch keeps for followers who are behind.
	maxSharedPages = 16
	// registrationDelay is ample for the running nodes to register with a new directory.
	registrationDelay = 5 * protocol.HeartbeatInterval
)

// routeFeed serves FollowRoutes. It releases changes in batches, so that the followers share a few cursors,
// and one read of the state serves all who have the same.
type routeFeed struct {
	state  *replicated.State
	signal wakeup.Signal

	mutex  sync.Mutex
	latest *feedBatch
}

// feedBatch holds the changes with versions above start and at most end.
type feedBatch struct {
	start, end uint64
	// pages holds the reads up to end, by the version that they follow. The feed's mutex guards it.
	pages map[uint64]func() (protocol.FollowRoutesResponse, error)
	// superseded is closed when the next batch is published.
	superseded chan struct{}
}

func newRouteFeed(local *replicated.State) *routeFeed {
	return &routeFeed{state: local, signal: wakeup.NewSignal(), latest: newFeedBatch(0, 0)}
}

func (f *routeFeed) HandleChanges(changes state.Changes) {
	if changes.Meta.FeedVersion > changes.PreviousVersion {
		f.signal.Notify()
	}
}

func (f *routeFeed) HandleRestore() { f.signal.Notify() }

func newFeedBatch(start, end uint64) *feedBatch {
	return &feedBatch{start: start, end: end, pages: map[uint64]func() (protocol.FollowRoutesResponse, error){}, superseded: make(chan struct{})}
}

func (f *routeFeed) readSharedPage(batch *feedBatch, after uint64) (protocol.FollowRoutesResponse, error) {
	f.mutex.Lock()
	read := batch.pages[after]
	if read == nil {
		read = sync.OnceValues(func() (protocol.FollowRoutesResponse, error) { return f.readPage(after, batch.end) })
		if after == batch.start || len(batch.pages) < maxSharedPages {
			batch.pages[after] = read
		}
	}
	f.mutex.Unlock()
	return read()
}

func (f *routeFeed) readPage(after, until uint64) (page protocol.FollowRoutesResponse, err error) {
	err = f.state.View(func(view state.View) error {
		page, err = view.ReadFeed(after, until, maxFeedPage)
		return err
	})
	return page, err
}

func (f *routeFeed) publishBatches(ctx context.Context) {
	for ; ctx.Err() == nil; f.signal.WaitIndefinitely(ctx) {
		f.mutex.Lock()
		if previous, version := f.latest, f.state.GetMeta().FeedVersion; version != previous.end { // it falls if a branch is discarded
			f.latest = newFeedBatch(previous.end, version)
			close(previous.superseded)
		}
		f.mutex.Unlock()
		var nodeCount int
		f.state.ReadTopology(func(topology *replicated.Topology) { nodeCount = len(topology.Nodes) })
		wakeup.Sleep(ctx, min(max(time.Duration(nodeCount)*publishIntervalPerNode, minPublishInterval), maxPublishInterval))
	}
}

// awaitsInventories reports whether a follower's routes from the previous incarnation are better than the imported ones.
func (f *routeFeed) awaitsInventories() (isWaiting bool) {
	age := f.state.Clock.GetWallTime().Sub(time.Unix(f.state.GetMeta().RebuiltUnix, 0)).Abs()
	if age < maxAdoptionDelay {
		f.state.ReadTopology(func(topology *replicated.Topology) {
			isWaiting = age < registrationDelay || topology.HasUninventoriedDisk()
		})
	}
	return isWaiting
}

func (f *routeFeed) followRoutes(ctx context.Context, request protocol.FollowRoutesRequest) (page protocol.FollowRoutesResponse, _ error) {
	meta, err := f.state.GetUsableMeta()
	if err != nil {
		return protocol.FollowRoutesResponse{}, err
	}
	defer func() { page.RebuiltUnix = meta.RebuiltUnix }()
	cursor := request.Cursor
	if cursor.Incarnation != meta.Incarnation {
		if cursor.Incarnation != 0 && f.awaitsInventories() {
			return protocol.FollowRoutesResponse{}, errcode.Errorf(errcode.Unavailable, "the routes of the rebuilt directory are incomplete until the stores have reported")
		}
		cursor = metadata.Cursor{Incarnation: meta.Incarnation}
	}
	if request.Wait <= 0 || cursor.Version == 0 {
		return f.readPage(cursor.Version, meta.FeedVersion)
	}
	ctx, cancel := context.WithTimeout(ctx, min(request.Wait, protocol.MaxLongPoll))
	defer cancel()
	for {
		f.mutex.Lock()
		batch := f.latest
		f.mutex.Unlock()
		if cursor.Version < batch.end {
			return f.readSharedPage(batch, cursor.Version)
		}
		select {
		case <-batch.superseded:
		case <-ctx.Done():
			if f.state.Group.GetStatus().Leader == "" {
				return protocol.FollowRoutesResponse{}, errcode.Errorf(errcode.Unavailable, "this member knows no leader, so another may have later routes")
			}
			return protocol.FollowRoutesResponse{Cursor: cursor}, nil
		}
	}
}
