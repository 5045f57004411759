package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

const testSalt = 7

// fakeStore holds one replica, which verifies its records and their order, and syncs only when the test says so.
type fakeStore struct {
	protocol.LocalStore
	t                     *testing.T
	node                  cluster.Node
	stopServer            func()
	refusesOpen, isClosed atomic.Bool
	receivedCount         atomic.Uint32
	observe               atomic.Pointer[protocol.AppendObserver]
}

func (s *fakeStore) OpenAppend(_ context.Context, request protocol.OpenAppendRequest, observe protocol.AppendObserver) (protocol.AppendSink, error) {
	if request.WriteReplica.Disk == healthyDisk {
		return startConfirmingSink(s.t.Context(), observe), nil
	}
	if s.refusesOpen.Swap(true) {
		return nil, errcode.Errorf(errcode.Conflict, "replica was refused or already created")
	}
	s.observe.Store(&observe)
	return s, nil
}

func (s *fakeStore) Append(records ...buffer.Ref) bool {
	for _, record := range records {
		_, err := needle.VerifyRecord(record.Bytes, cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(s.receivedCount.Load())}, testSalt)
		assert.NoError(s.t, err)
		record.Release()
		s.receivedCount.Add(1)
	}
	return true
}

func (s *fakeStore) Close() { s.isClosed.Store(true) }

func (s *fakeStore) waitForRecords(count cluster.Sequence) {
	waittest.WaitUntil(s.t, "the records arrive", func() bool { return s.receivedCount.Load() >= uint32(count) })
}

func (s *fakeStore) syncRecords(count cluster.Sequence) {
	s.waitForRecords(count)
	(*s.observe.Load())(count, nil)
}

// fixture is a writer in site a. The first four nodes hold its replicas, and the first is its own process.
type fixture struct {
	t                *testing.T
	client           *rpc.Client
	nodes            [7]*fakeStore
	log              *Log
	defersOwnReplica bool
	// remoteThird, unless nil, holds a third replica in site b.
	remoteThird  *fakeStore
	openReplicas func(*Log) Replicas
}

func newFixture(t *testing.T, memoryBytes int) *fixture {
	t.Parallel()
	return startFixture(t, rpctest.NewCluster(t), memoryBytes)
}

func startFixture(t *testing.T, servers *rpctest.Cluster, memoryBytes int) *fixture {
	f := &fixture{t: t, client: servers.NewClient(cluster.SiteA, cluster.NodeRole)}
	for index := range f.nodes {
		site, store := cluster.Site(min(index/2, 1)), &fakeStore{t: t, node: cluster.Node{Process: cluster.ProcessID(index + 1)}}
		options := Options{Node: store.node, Store: store, Client: servers.NewClient(site, cluster.NodeRole), Logger: slog.New(slog.DiscardHandler)}
		options.IsCutOff = func() bool { return false }
		store.node.Endpoint, store.stopServer = servers.StartServer(site, cluster.NodeRole, func(server *rpc.Server) { RegisterHandlers(server, options, memoryBytes) })
		f.nodes[index] = store
	}
	return f
}

func (f *fixture) openLog(relays ...*fakeStore) {
	var peers []cluster.Node
	for _, relay := range relays {
		peers = append(peers, relay.node)
	}
	sender := sitelink.NewSender(sitelink.Options{
		Network: sitelink.RPCNetwork{Client: f.client}, ListPeers: func() []cluster.Node { return peers },
		OnRoundTrip: func(time.Time) {}, CheckLink: func() error { return nil }, Logger: slog.New(slog.DiscardHandler),
	})
	var running sync.WaitGroup
	running.Go(func() { sender.Run(f.t.Context()) })
	f.t.Cleanup(running.Wait)
	volume, route := cluster.Volume{ID: 1, Salt: testSalt, WriterProcess: f.nodes[0].node.Process, DefersOwnReplica: f.defersOwnReplica}, Route{}
	for index, store := range f.nodes[:4] {
		volume.WriteReplicas[index/2][index%2].Process, route.Endpoints[index/2] = store.node.Process, append(route.Endpoints[index/2], store.node.Endpoint)
	}
	if third := f.remoteThird; third != nil {
		volume.ThirdReplicas[cluster.SiteB] = cluster.WriteReplica{Shard: 3, Process: third.node.Process}
		route.Endpoints[cluster.SiteB] = append(route.Endpoints[cluster.SiteB], third.node.Endpoint)
	}
	connector := Connector{Options{Node: f.nodes[0].node, Store: f.nodes[0], Client: f.client}, sender, nil}
	f.openReplicas = func(log *Log) Replicas { return connector.OpenReplicas(log, route) }
	f.log = NewLog(volume, 1<<40, wakeup.NewSignal(), f.openReplicas)
	f.t.Cleanup(func() { f.log.Close() })
}

func (f *fixture) commitEntry(entry *Entry) {
	for _, store := range f.nodes[:4] {
		store.syncRecords(entry.Key.Sequence + 1)
	}
	waittest.WaitUntil(f.t, "the entry is committed", func() bool { return isCommitted(entry) })
}

func markReplica(index int) (marked ReplicaSet) {
	marked[index/2][index%2] = true
	return marked
}

func TestOnlyEachStoresOwnConfirmationCounts(t *testing.T) {
	for name, firstRelay := range map[string]int{"relays are stores": 2, "relays are other nodes": 4} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1<<30)
			f.openLog(f.nodes[firstRelay:][:2]...)
			for last := range 4 {
				entry := appendContent(f.log, last*100_000)
				for _, store := range slices.Delete(slices.Clone(f.nodes[:4]), last, last+1) {
					store.syncRecords(entry.Key.Sequence + 1)
				}
				f.nodes[last].waitForRecords(entry.Key.Sequence + 1)
				waittest.WaitUntil(t, "one confirmation is missing", func() bool {
					return entry.GetStatus().Unconfirmed == markReplica(last) && !entry.GetStatus().DeliveredAt.IsZero()
				})
				require.False(t, isCommitted(entry))
				f.commitEntry(entry)
			}
			require.EqualValues(t, 4, f.log.Close())
			for _, store := range f.nodes[:4] {
				waittest.WaitUntil(t, "the replica is closed", store.isClosed.Load)
			}
		})
	}
}

func TestFailureIsReportedForTheReplicaThatFailed(t *testing.T) {
	for index := range 4 {
		for _, fault := range []string{"refused open", "sync error", "dead process"}[:min(index+2, 3)] {
			t.Run(fmt.Sprint(fault, " at replica ", index), func(t *testing.T) {
				f := newFixture(t, 1<<30)
				failed, expectedCount := f.nodes[index], 0
				failed.refusesOpen.Store(fault == "refused open")
				if f.openLog(f.nodes[4:]...); fault != "refused open" {
					f.commitEntry(appendContent(f.log, 10))
					appendContent(f.log, 10)
					if expectedCount = 1; fault == "sync error" {
						(*failed.observe.Load())(2, errors.New("injected failure"))
					} else {
						failed.stopServer()
					}
				}
				waittest.WaitUntil(t, "the log fails", func() bool { return f.log.GetStatus().Failure != nil })
				require.Equal(t, markReplica(index), f.log.GetStatus().Failed)
				require.EqualValues(t, expectedCount, f.log.Close())
			})
		}
	}
}

func TestVolumeOutlivesItsRelays(t *testing.T) {
	for survivor := range 3 {
		t.Run(fmt.Sprint("survivor ", survivor), func(t *testing.T) {
			f := newFixture(t, 1<<30)
			f.openLog(f.nodes[4:]...)
			for _, relay := range slices.Delete(slices.Clone(f.nodes[4:]), survivor, survivor+1) {
				// The next relay sends again what one store has confirmed, and what both have received.
				f.nodes[2].syncRecords(appendContent(f.log, 100).Key.Sequence + 1)
				f.nodes[3].waitForRecords(appendContent(f.log, 200).Key.Sequence + 1)
				inFlight := appendContent(f.log, 3<<20)
				relay.stopServer()
				f.commitEntry(inFlight)
			}
		})
	}
}

func TestReceiversHoldOneClipAtATimeWithLittleMemory(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.openLog(f.nodes[4:]...)
	var entries []*Entry
	for range 4 {
		entries = append(entries, appendContent(f.log, 2<<20))
	}
	for index, entry := range entries {
		for _, store := range f.nodes[1:4] {
			store.waitForRecords(entry.Key.Sequence + 1)
		}
		time.Sleep(50 * time.Millisecond)
		for _, store := range f.nodes[1:4] {
			require.EqualValues(t, index+1, store.receivedCount.Load())
		}
		require.True(t, index > 1 || entries[3].GetStatus().DeliveredAt.IsZero())
		f.commitEntry(entry)
	}
}

// collectingDestination keeps the wire form of its records.
type collectingDestination struct {
	destination
	frames []byte
}

func (d *collectingDestination) writeRecords(records ...buffer.Ref) bool {
	for _, record := range records {
		d.frames = append(append(d.frames, frameRecord), record.Bytes...)
		record.Release()
	}
	return true
}

// referenceCount is a buffer.Owner.
type referenceCount struct{ atomic.Int32 }

func (c *referenceCount) Retain()  { c.Add(1) }
func (c *referenceCount) Release() { c.Add(-1) }

func TestClosedLogReleasesItsUnconfirmedRecords(t *testing.T) {
	for _, relayCount := range []int{0, 2} {
		t.Run(fmt.Sprint(relayCount, " relays"), func(t *testing.T) {
			f := newFixture(t, 1<<20)
			f.openLog(f.nodes[4:][:relayCount]...)
			var references referenceCount
			sendRecord := func(sequence cluster.Sequence) {
				record := needletest.BuildRecord(cluster.NeedleKey{Volume: 1, Sequence: sequence}, testSalt, make([]byte, 2<<20))
				f.log.replicas.SendRecord(buffer.Ref{Bytes: record, Owner: &references}.Retain())
			}
			const backlogCount = 16
			for sequence := range cluster.Sequence(backlogCount) {
				sendRecord(sequence)
			}
			for _, store := range f.nodes[:2+relayCount] {
				store.waitForRecords(1)
			}
			require.Positive(t, references.Load())
			f.log.Close()
			sendRecord(backlogCount)
			waittest.WaitUntil(t, "every reference is released", func() bool { return references.Load() == 0 })
		})
	}
}

func TestTruncatedRecordOrOneOfAnotherVolumeIsRefused(t *testing.T) {
	requireRefusal := func(input []byte, salt uint32) {
		in, collected := &inboundStream{ctx: t.Context(), memory: reservation{pools: memory.NewBudget(memory.Unlimited, nil).AddSizeClasses(memory.Options{Limit: memory.Unlimited})}}, &collectingDestination{}
		require.NotErrorIs(t, in.receiveRecords(io.NopCloser(bytes.NewReader(input)), salt, collected), errFinished)
		require.Empty(t, collected.frames, "%d bytes with salt %d", len(input), salt)
	}
	frame := append([]byte{frameRecord}, needletest.BuildRecord(cluster.NeedleKey{Volume: 1}, testSalt, make([]byte, 10))...)
	for length := range frame {
		requireRefusal(frame[:length], testSalt)
	}
	requireRefusal(frame, testSalt+1)
}

func FuzzReceiveRecords(f *testing.F) {
	frame := append([]byte{frameRecord}, needletest.BuildRecord(cluster.NeedleKey{Volume: 1}, testSalt, make([]byte, 600))...)
	f.Add(slices.Concat(frame, frame, []byte{frameFinish}))
	f.Add(frame[:700])
	f.Add([]byte{0})
	f.Fuzz(func(t *testing.T, input []byte) {
		in, collected := &inboundStream{ctx: t.Context(), memory: reservation{pools: memory.NewBudget(memory.Unlimited, nil).AddSizeClasses(memory.Options{Limit: memory.Unlimited})}}, &collectingDestination{}
		err := in.receiveRecords(io.NopCloser(bytes.NewReader(input)), testSalt, collected)
		remainder, hasWholeRecords := bytes.CutPrefix(input, collected.frames)
		require.True(t, hasWholeRecords)
		require.Equal(t, bytes.HasPrefix(remainder, []byte{frameFinish}), errors.Is(err, errFinished))
	})
}

func TestProgressFrameIsPinned(t *testing.T) {
	reported := newProgress(0x04030201, nil)
	require.Equal(t, []byte{1, 1, 2, 3, 4}, reported.appendFrame(nil))
	require.Equal(t, reported, decodeProgress(reported.appendFrame(nil)))
	require.Equal(t, newProgress(1, protocol.ErrSealRequested), decodeProgress([]byte{0xfe, 1, 0, 0, 0}))
}
