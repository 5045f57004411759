package leases

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// fakeSource lets a test commit at the points where a renewal releases its locks.
type fakeSource struct {
	machine    *statetest.Machine
	interleave func()
}

func (s *fakeSource) AwaitImportedBarrier(context.Context) (state.Meta, error) {
	s.interleave()
	return s.machine.GetMeta()
}

func (s *fakeSource) CheckCursor(context.Context, metadata.Cursor, string) error { return nil }

func (s *fakeSource) View(read func(state.View) error) error {
	s.interleave()
	defer s.interleave()
	return read(s.machine.View)
}

func newTable(t *testing.T) (*Table, *fakeSource) {
	source := &fakeSource{interleave: func() {}}
	source.machine, _ = statetest.NewPair(t)
	table := NewTable(source)
	source.machine.Observe = table.HandleChanges
	return table, source
}

// subscriber is a store's side of a session.
type subscriber struct {
	request    protocol.RenewLeaseRequest
	cursors    map[cluster.VolumeID]metadata.Cursor
	tombstones map[cluster.VolumeID]*roaring.Bitmap
}

func newSubscriber(volumeCount int) *subscriber {
	s := &subscriber{cursors: map[cluster.VolumeID]metadata.Cursor{}, tombstones: map[cluster.VolumeID]*roaring.Bitmap{}}
	for volume := range cluster.VolumeID(volumeCount) {
		s.tombstones[volume] = roaring.New()
	}
	s.startSession()
	return s
}

func (s *subscriber) startSession() {
	s.request = protocol.RenewLeaseRequest{Session: cluster.NewRandomID[uint64]()}
	for volume := range s.tombstones {
		s.request.Subscribe = append(s.request.Subscribe, protocol.Subscription{Volume: volume, Cursor: s.cursors[volume]})
	}
}

func (s *subscriber) renewLease(t *testing.T, table *Table) (protocol.RenewLeaseResponse, error) {
	response, err := table.RenewLease(t.Context(), s.request)
	s.request = protocol.RenewLeaseRequest{Session: s.request.Session, Step: s.request.Step + 1}
	for _, update := range response.Updates {
		bitmap := roaring.New()
		require.NoError(t, bitmap.UnmarshalBinary(update.Bitmap))
		s.tombstones[update.Volume].Or(bitmap)
		s.cursors[update.Volume] = update.Cursor
	}
	if response.Cursor.Version > 0 {
		for volume := range s.tombstones {
			s.cursors[volume] = response.Cursor
		}
	}
	return response, err
}

// Failure kinds 1 and 3.
func TestGrantCoversEveryEarlierTombstone(t *testing.T) {
	const volumeCount = 4
	table, source := newTable(t)
	random := rand.New(rand.NewPCG(1, 1))
	var deleted []cluster.NeedleKey
	source.interleave = func() {
		switch draw := random.IntN(100); {
		case draw < 40:
			key := cluster.NeedleKey{Volume: cluster.VolumeID(random.IntN(volumeCount)), Sequence: cluster.Sequence(len(deleted))}
			source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{key}))
			deleted = append(deleted, key)
		case draw == 40: // a snapshot brings a tombstone without a notification
			key := cluster.NeedleKey{Sequence: cluster.Sequence(len(deleted))}
			source.machine.Observe = nil
			source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{key}))
			source.machine.Observe, deleted = table.HandleChanges, append(deleted, key)
			table.HandleRestore()
		}
	}
	stores := []*subscriber{newSubscriber(volumeCount), newSubscriber(volumeCount), newSubscriber(volumeCount)}
	grantCount := 0
	for range 2000 {
		store, required := stores[random.IntN(len(stores))], deleted
		if random.IntN(5) == 0 {
			store.startSession()
		}
		if random.IntN(5) == 0 { // the response is lost, and the request is repeated
			_, _ = table.RenewLease(t.Context(), store.request)
		}
		if _, err := store.renewLease(t, table); err != nil {
			require.Equal(t, errcode.Conflict, errcode.GetCode(err))
			store.startSession()
			continue
		}
		grantCount++
		for _, key := range required {
			if !store.tombstones[key.Volume].Contains(uint32(key.Sequence)) {
				require.FailNow(t, "a lease was granted without a tombstone", "needle %s", key)
			}
		}
	}
	require.Greater(t, grantCount, 1000)
}

func TestRepeatsShareOneExecution(t *testing.T) {
	table, source := newTable(t)
	store := newSubscriber(1)
	_, err := store.renewLease(t, table)
	require.NoError(t, err)
	source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{}}))

	const requestCount = 4
	var atBarrier, requests sync.WaitGroup
	atBarrier.Add(requestCount)
	source.interleave = func() {
		atBarrier.Done()
		atBarrier.Wait()
	}
	var responses [requestCount]protocol.RenewLeaseResponse
	for index := range responses {
		requests.Go(func() { responses[index], _ = table.RenewLease(t.Context(), store.request) })
	}
	requests.Wait()

	source.interleave = func() { t.Error("a repeat passed a barrier or read the state") }
	source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Sequence: 1}}))
	repeated, err := store.renewLease(t, table)
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]protocol.RenewLeaseResponse{repeated}, requestCount), responses[:])
	require.Equal(t, []uint32{0}, store.tombstones[0].ToArray())

	source.interleave = func() {}
	_, err = store.renewLease(t, table)
	require.NoError(t, err)
	require.Equal(t, []uint32{0, 1}, store.tombstones[0].ToArray())
	store.request.Step -= 2
	_, err = store.renewLease(t, table)
	require.Equal(t, errcode.Conflict, errcode.GetCode(err))
}

func TestNewSessionReadsOnlyVolumesThatMayHaveChanged(t *testing.T) {
	table, source := newTable(t)
	store := newSubscriber(3)
	deleteNeedle := func(volume cluster.VolumeID) {
		source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: volume}}))
	}
	listVolumesToRead := func() []cluster.VolumeID {
		store.startSession()
		current, _, _, err := table.beginStep(store.request)
		require.NoError(t, err)
		pending, _, err := table.takePending(current)
		require.NoError(t, err)
		return slices.Sorted(maps.Keys(pending))
	}
	deleteNeedle(0)
	_, err := store.renewLease(t, table)
	require.NoError(t, err)
	require.Empty(t, listVolumesToRead())

	deleteNeedle(1)
	require.Equal(t, []cluster.VolumeID{1}, listVolumesToRead())

	current := store.cursors[0]
	store.cursors[0] = metadata.Cursor{Incarnation: current.Incarnation + 1, Version: current.Version}
	store.cursors[2] = metadata.Cursor{Incarnation: current.Incarnation, Version: current.Version + 100}
	require.Equal(t, []cluster.VolumeID{0, 1, 2}, listVolumesToRead(), "cursors from another history")

	store.cursors[0], store.cursors[2] = current, current
	table.HandleRestore()
	require.Equal(t, []cluster.VolumeID{0, 1, 2}, listVolumesToRead(), "no command since the restore")
	deleteNeedle(3)
	require.Equal(t, []cluster.VolumeID{0, 1, 2}, listVolumesToRead(), "cursors from before the restore")
}

func TestUpdatesBeyondTheMemoryLimitAreReadFromTheState(t *testing.T) {
	table, source := newTable(t)
	store := newSubscriber(1)
	var deletedCount cluster.Sequence
	for _, updateCount := range []int{0, maxRecentUpdates, 2*maxRecentUpdates + 5} {
		for range updateCount {
			source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Sequence: deletedCount}}))
			deletedCount++
		}
		response, err := store.renewLease(t, table)
		require.NoError(t, err)
		require.True(t, response.Granted)
		require.EqualValues(t, deletedCount, store.tombstones[0].GetCardinality())
	}
}

func TestRenewalWithoutAReadSlotKeepsItsSession(t *testing.T) {
	table, source := newTable(t)
	store := newSubscriber(maxUnqueuedVolumes + 1)
	source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{}}))
	slots := table.readSlots
	table.readSlots = semaphore.NewWeighted(0)
	for _, expectedGranted := range []bool{false, true} {
		response, err := store.renewLease(t, table)
		require.NoError(t, err)
		require.Equal(t, expectedGranted, response.Granted)
		require.Equal(t, expectedGranted, store.tombstones[0].Contains(0))
		table.readSlots = slots
	}
}

func TestSessionWithCursorsDoesNotWaitBehindColdOnes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		table, source := newTable(t)
		warm, cold := newSubscriber(maxUnqueuedVolumes+1), newSubscriber(maxUnqueuedVolumes+1)
		source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{}}))
		_, err := warm.renewLease(t, table)
		require.NoError(t, err)
		warm.startSession()
		table.coldSlots = semaphore.NewWeighted(0)
		for _, store := range []*subscriber{warm, cold} {
			response, err := store.renewLease(t, table)
			require.NoError(t, err)
			require.Equal(t, store == warm, response.Granted)
		}
	})
}

func TestLargeSubscriptionIsPagedAndForeignCursorsCountAsZero(t *testing.T) {
	const volumeCount = maxPageVolumes + 10
	table, source := newTable(t)
	store := newSubscriber(volumeCount)
	var needles []cluster.NeedleKey
	for volume := range cluster.VolumeID(volumeCount) {
		needles = append(needles, cluster.NeedleKey{Volume: volume})
		store.cursors[volume] = metadata.Cursor{Incarnation: 1, Version: volumeCount}
	}
	source.machine.MustApply(state.NewDeleteNeedles(needles))
	store.startSession()
	for _, expectedCount := range []int{maxPageVolumes, 10, 0} {
		response, err := store.renewLease(t, table)
		require.NoError(t, err)
		require.Len(t, response.Updates, expectedCount)
		require.Equal(t, expectedCount < maxPageVolumes, response.Granted)
	}
}

func TestPushNeedsNoBarrierAndTheNextStepRepeatsIt(t *testing.T) {
	table, source := newTable(t)
	store := newSubscriber(1)
	_, err := store.renewLease(t, table)
	require.NoError(t, err)
	source.interleave = func() { t.Error("a push passed a barrier or read the state") }
	now, deletedCount := time.Now(), cluster.Sequence(0)
	deleteAndPush := func(count int, elapsed time.Duration) (protocol.AwaitTombstonesResponse, time.Duration) {
		for range count {
			source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Sequence: deletedCount}}))
			deletedCount++
		}
		table.drainInbox()
		now = now.Add(elapsed)
		return table.sessions[store.request.Session].takePush(now)
	}
	push, _ := deleteAndPush(2, 0)
	require.Len(t, push.Updates, 2)
	push, delay := deleteAndPush(1, protocol.PushInterval/4)
	require.False(t, push.Changed)
	require.Equal(t, protocol.PushInterval*3/4, delay)
	push, _ = deleteAndPush(0, delay)
	require.Len(t, push.Updates, 1)
	push, delay = deleteAndPush(0, protocol.PushInterval)
	require.False(t, push.Changed || delay > 0)
	push, _ = deleteAndPush(maxRecentUpdates/2, 0)
	require.Equal(t, protocol.AwaitTombstonesResponse{Changed: true}, push, "a renewal has to free the session's memory")

	source.interleave = func() {}
	_, err = store.renewLease(t, table)
	require.NoError(t, err)
	require.EqualValues(t, deletedCount, store.tombstones[0].GetCardinality())
}

func TestConfirmedCursorStopsBeforeTheUntrimmedOutbox(t *testing.T) {
	table, source := newTable(t)
	deleteNeedle := func() state.Meta {
		source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{}}))
		meta, err := source.machine.GetMeta()
		require.NoError(t, err)
		return meta
	}
	first, second := deleteNeedle(), deleteNeedle()
	requireVersion := func(caller cluster.Incarnation, expected uint64) {
		require.Equal(t, expected, table.GetConfirmedCursor(caller).Version)
	}
	requireVersion(first.Peer, 0)
	for _, confirmed := range []state.Meta{first, second} {
		source.machine.MustApply(state.TrimOutbox{Peer: confirmed.Peer, End: confirmed.OutboxEnd})
		requireVersion(first.Peer, confirmed.Version)
	}
	deleteNeedle()
	requireVersion(first.Peer, second.Version)
	requireVersion(first.Peer+1, 0)
}

func TestPeerCursorIsOlderThanTheBarrierOfItsGrant(t *testing.T) {
	table, source := newTable(t)
	table.peerCursor.Store(&metadata.Cursor{Version: 1})
	source.interleave = func() { table.peerCursor.Store(&metadata.Cursor{Version: 2}) }
	response, err := newSubscriber(1).renewLease(t, table)
	require.NoError(t, err)
	require.EqualValues(t, 1, response.PeerCursor.Version)
}

func TestAwaitWakesOnlyForSubscribedVolumesAndSessionsExpire(t *testing.T) {
	table, source := newTable(t)
	go table.Run(t.Context())
	store := newSubscriber(2)
	_, err := store.renewLease(t, table)
	require.NoError(t, err)
	store.request.Unsubscribe = []cluster.VolumeID{1}
	_, err = store.renewLease(t, table)
	require.NoError(t, err)
	awaitChange := func(timeout time.Duration) (bool, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		response, err := table.AwaitTombstones(ctx, protocol.AwaitTombstonesRequest{Session: store.request.Session})
		return response.Changed, err
	}
	for volume, timeout := range []time.Duration{1: 50 * time.Millisecond, 0: time.Minute} {
		source.machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: cluster.VolumeID(volume)}}))
		isChanged, err := awaitChange(timeout)
		require.NoError(t, err)
		require.Equal(t, volume == 0, isChanged)
		_, err = store.renewLease(t, table)
		require.NoError(t, err)
	}

	table.mutex.Lock()
	table.expireSessions(time.Now().Add(sessionTimeout + time.Second))
	table.mutex.Unlock()
	_, err = awaitChange(time.Minute)
	require.Equal(t, errcode.Conflict, errcode.GetCode(err))
	sessionCount, volumeCount := table.CountSessions()
	require.Zero(t, sessionCount+volumeCount)
}
