package takedowns_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	directorystate "github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/table/takedowns"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const rowCount = 500

// fixture has the state of a directory behind a server that can fail, and a table whose row i has the object newID(i).
type fixture struct {
	t            *testing.T
	subscription *takedowns.Subscription
	machine      state.Machine
	rows         *pebble.Batch
	// mutex guards directory.
	mutex                    sync.Mutex
	directory                *statetest.Machine
	isDown                   atomic.Bool
	callCount, suspendedTime atomic.Int64
}

func newID(index int) objectid.ID {
	return objectid.ID{Needle: cluster.NeedleKey{Volume: cluster.VolumeID(1 + index%7), Sequence: cluster.Sequence(index)}, MediaCode: 1}
}

func runWithSubscription(t *testing.T, run func(*fixture)) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		defer func() { require.NoError(t, database.Close()) }()
		f := &fixture{t: t, rows: database.NewIndexedBatch()}
		f.directory, _ = statetest.NewPair(t)
		for index := range rowCount {
			f.writeRow(protocol.TableRow{Key: fmt.Appendf(nil, "o%03d", index), ObjectIDs: []string{newID(index).String()}})
		}
		network := rpctest.NewMemoryCluster(t)
		network.ServeListener(network.Network.Listen("directory:1"), cluster.SiteA, cluster.DirectoryRole, f.registerHandlers)
		f.subscription = &takedowns.Subscription{
			Directory:         rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.DirectoryRole), cluster.SiteA, []string{"directory:1"}),
			GetClusterVersion: func() cluster.Version { return cluster.Version6 },
			Clock:             clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(time.Now().UnixNano() + f.suspendedTime.Load()) }},
		}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { f.subscription.Run(ctx) })
		defer running.Wait()
		defer cancel()
		time.Sleep(time.Second)
		run(f)
	})
}

func (f *fixture) registerHandlers(server *rpc.Server) {
	errDown := errcode.Errorf(errcode.Unavailable, "the directory is down")
	rpc.Handle(server, protocol.FollowTakedowns, func(_ context.Context, request protocol.FollowTakedownsRequest) (protocol.TakedownPage, error) {
		if time.Sleep(10 * time.Millisecond); f.isDown.Load() {
			return protocol.TakedownPage{}, errDown
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.directory.ReadTakedowns(request.Cursor, 1)
	})
	rpc.Handle(server, protocol.FindDeletedNeedles, func(_ context.Context, needles []cluster.NeedleKey) ([]cluster.NeedleKey, error) {
		if f.callCount.Add(1); f.isDown.Load() {
			return nil, errDown
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.directory.FindDeletedNeedles(needles)
	})
}

func (f *fixture) writeRow(row protocol.TableRow) {
	entry, err := state.EncodeCommand(state.Command{Write: &state.Write{Rows: []protocol.TableRow{row}}}, cluster.Version6)
	require.NoError(f.t, err)
	_, err = f.machine.Apply(f.rows, 1, entry)
	require.NoError(f.t, err)
}

// deleteObjects deletes those from start up to end, and marks them if isTakedown.
func (f *fixture) deleteObjects(start, end int, isTakedown bool) {
	var needles []cluster.NeedleKey
	for index := start; index < end; index++ {
		if needles = append(needles, newID(index).Needle); isTakedown {
			needles = append(needles, newID(index).Needle.WithFlag(cluster.TakedownMark))
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.directory.MustApply(directorystate.NewDeleteNeedles(needles))
}

func (f *fixture) listFirstKey() (string, error) {
	view, scan := state.View{Reader: f.rows}, protocol.TableScan{Prefix: []byte("o"), Limit: 1}
	check, err := f.subscription.NewCheck(view)
	require.NoError(f.t, err)
	rows, _, err := view.ScanFilteredRows(scan, 1<<20, check.NewRowFilter(f.t.Context(), view, scan, 1<<20))
	if err != nil {
		return "", err
	}
	return string(rows[0].Key), nil
}

func (f *fixture) requireListing(expectedKey string, expectedCallCount int64) {
	f.callCount.Store(0)
	key, err := f.listFirstKey()
	require.NoError(f.t, err)
	require.Equal(f.t, expectedKey, key)
	require.Equal(f.t, expectedCallCount, f.callCount.Load())
}

func TestListingCallsTheDirectoryOnlyForTakedowns(t *testing.T) {
	runWithSubscription(t, func(f *fixture) {
		f.requireListing("o000", 0)
		f.deleteObjects(0, 400, true)
		time.Sleep(time.Second)
		f.requireListing("o400", 1)
	})
}

func TestListingFailsOnceTheLeaseHasEnded(t *testing.T) {
	runWithSubscription(t, func(f *fixture) {
		f.isDown.Store(true)
		f.deleteObjects(0, 1, true)
		f.requireListing("o000", 0)
		f.suspendedTime.Add(int64(protocol.TakedownLease))
		_, err := f.listFirstKey()
		require.Equal(t, errcode.Unavailable, errcode.GetCode(err))
		f.isDown.Store(false)
		f.requireListing("o001", 1)
	})
}

func TestSubscriptionStartsOverInAnotherHistory(t *testing.T) {
	runWithSubscription(t, func(f *fixture) {
		f.deleteObjects(400, 410, true)
		time.Sleep(time.Second)
		meta, err := f.directory.GetMeta()
		require.NoError(t, err)
		for _, cursor := range []metadata.Cursor{{Incarnation: meta.Incarnation + 2, Version: meta.TakedownVersion}, {Incarnation: meta.Incarnation, Version: meta.TakedownVersion + 1}} {
			page, err := f.directory.ReadTakedowns(cursor, 1<<20)
			require.NoError(t, err)
			require.Len(t, page.Needles, 7)
			require.Equal(t, metadata.Cursor{Incarnation: meta.Incarnation, Version: meta.TakedownVersion}, page.Cursor)
		}
	})
}

func TestListingOmitsDeletedContentAfterALossOfNames(t *testing.T) {
	runWithSubscription(t, func(f *fixture) {
		f.deleteObjects(0, 150, false)
		f.writeRow(protocol.TableRow{Key: []byte(protocol.LossAcceptanceKey), IsDeleted: true})
		f.requireListing("o150", 2)
	})
}
