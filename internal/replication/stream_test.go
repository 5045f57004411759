package replication

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/rpc/rpctest"
	"github.com/mipic/haystore/internal/waittest"
)

// fakeReplica is a store that syncs only when the test says so, together with what the writer has observed of it.
type fakeReplica struct {
	rpc.LocalStore
	endpoint              cluster.Endpoint
	stopServer            func()
	refusesOpen, isClosed atomic.Bool

	mutex    sync.Mutex
	observe  rpc.AppendObserver
	received []byte

	observedCount atomic.Uint32
	observedError atomic.Pointer[error]
}

func (r *fakeReplica) OpenAppend(_ context.Context, _ rpc.OpenAppendRequest, observe rpc.AppendObserver) (rpc.AppendSink, error) {
	if r.refusesOpen.Load() {
		return nil, rpc.Errorf(rpc.CodeConflict, "injected refusal")
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observe = observe
	return r, nil
}

func (r *fakeReplica) Append(records ...buffer.Ref) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.received = append(r.received, joinRecords(records)...)
	buffer.ReleaseAll(records)
}

func (r *fakeReplica) Close() { r.isClosed.Store(true) }

func (r *fakeReplica) reportProgress(durableCount cluster.Sequence, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observe(durableCount, err)
}

func (r *fakeReplica) hasReceived(expected []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return bytes.Equal(expected, r.received)
}

func (r *fakeReplica) hasObservedError() bool { return r.observedError.Load() != nil }

func (r *fakeReplica) getReplica() Replica {
	return Replica{Target{r.endpoint, rpc.OpenAppendRequest{Volume: 1, Salt: testSalt}}, func(durableCount cluster.Sequence, err error) {
		r.observedCount.Store(uint32(durableCount))
		if err != nil {
			r.observedError.Store(&err)
		}
	}}
}

// fixture is a writer in site a, and a receiver and its relay in site b.
type fixture struct {
	t        *testing.T
	client   *rpc.Client
	replicas [2]*fakeReplica
	sink     rpc.AppendSink
}

func newFixture(t *testing.T) *fixture {
	servers := rpctest.NewCluster(t)
	f := &fixture{t: t, client: servers.NewClient(cluster.SiteA, identity.Node)}
	for index := range f.replicas {
		replica, client := &fakeReplica{}, servers.NewClient(cluster.SiteB, identity.Node)
		replica.endpoint, replica.stopServer = servers.StartServer(cluster.SiteB, identity.Node, func(server *rpc.Server) {
			RegisterHandlers(server, replica, client, slog.New(slog.DiscardHandler))
		})
		f.replicas[index] = replica
	}
	return f
}

func (f *fixture) openStream() (err error) {
	if f.sink, err = OpenStream(f.t.Context(), f.client, f.replicas[receiverIndex].getReplica(), new(f.replicas[relayIndex].getReplica())); err == nil {
		f.t.Cleanup(f.sink.Close)
	}
	return err
}

// startStream returns once both stores have received three records, and the writer knows that each has synced one.
func startStream(t *testing.T) *fixture {
	f := newFixture(t)
	require.NoError(t, f.openStream())
	records := buildRecords(0, 150_000, 1)
	f.sink.Append(records...)
	for _, replica := range f.replicas {
		waittest.WaitUntil(t, "the records arrive", func() bool { return replica.hasReceived(joinRecords(records)) })
		require.Zero(t, replica.observedCount.Load(), "neither receipt nor the other store's sync counts")
		replica.reportProgress(1, nil)
		waittest.WaitUntil(t, "the sync is observed", func() bool { return replica.observedCount.Load() == 1 })
	}
	return f
}

func (f *fixture) waitUntilClosed() {
	for _, replica := range f.replicas {
		waittest.WaitUntil(f.t, "the copy is closed", replica.isClosed.Load)
	}
}

func TestEachReplicaReportsItsOwnSyncs(t *testing.T) {
	f := startStream(t)
	f.replicas[relayIndex].reportProgress(3, nil)
	waittest.WaitUntil(t, "the relay's sync is observed", func() bool { return f.replicas[relayIndex].observedCount.Load() == 3 })
	require.EqualValues(t, 1, f.replicas[receiverIndex].observedCount.Load())
	f.sink.Close()
	f.waitUntilClosed()
}

func TestFailureIsReportedForTheReplicaThatFailed(t *testing.T) {
	for name, injectFailure := range map[string]func(*fakeReplica){
		"sync error":        func(replica *fakeReplica) { replica.reportProgress(3, errors.New("injected failure")) },
		"broken connection": func(replica *fakeReplica) { replica.stopServer() },
	} {
		for index, position := range []string{receiverIndex: "receiver", relayIndex: "relay"} {
			t.Run(name+" at the "+position, func(t *testing.T) {
				f := startStream(t)
				failed, other := f.replicas[index], f.replicas[1-index]
				injectFailure(failed)
				waittest.WaitUntil(t, "the failure is observed", failed.hasObservedError)
				f.waitUntilClosed()
				require.EqualValues(t, 1, failed.observedCount.Load(), "a failure confirms nothing")
				require.False(t, other.hasObservedError())
			})
		}
	}
}

func TestRefusedOpenClosesTheOtherCopy(t *testing.T) {
	for _, index := range []int{receiverIndex, relayIndex} {
		f := newFixture(t)
		f.replicas[index].refusesOpen.Store(true)
		require.Equal(t, rpc.CodeConflict, rpc.GetCode(f.openStream()))
		waittest.WaitUntil(t, "the other copy is closed", f.replicas[1-index].isClosed.Load)
	}
}

// referenceCount is a buffer.Owner.
type referenceCount struct{ atomic.Int32 }

func (c *referenceCount) Retain()  { c.Add(1) }
func (c *referenceCount) Release() { c.Add(-1) }

func TestExcessiveBacklogEndsTheStreamAndReleasesItsRecords(t *testing.T) {
	f := startStream(t)
	var references referenceCount
	record := buffer.Ref{Bytes: buildRecords(1 << 20)[0].Bytes, Owner: &references}
	f.sink.Append(record.Retain())
	var backlog []buffer.Ref
	for range rpc.MaxAppendBacklog >> 20 {
		backlog = append(backlog, record.Retain())
	}
	f.sink.Append(backlog...)
	waittest.WaitUntil(t, "the failure is observed", f.replicas[receiverIndex].hasObservedError)
	f.sink.Append(record.Retain())
	waittest.WaitUntil(t, "every reference is released", func() bool { return references.Load() == 0 })
	f.waitUntilClosed()
}
