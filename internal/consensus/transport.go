package consensus

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Bounds on the envelopes that wait for one address. Raft repeats whatever is dropped.
const (
	maxQueuedEnvelopes = 1024
	maxQueuedBytes     = 2 * maxInflightBytes
)

// deliveryTimeout bounds the wait of received envelopes for the loop, during which their connection carries no other call.
const deliveryTimeout = 250 * time.Millisecond

var errLoopBlocked = errors.New("the Raft loop is blocked; its messages are dropped")

// transport sends envelopes in order, with one call per address in progress. Whatever accumulates during a call
// forms the next one.
type transport struct {
	client      *rpc.Client
	methods     *Methods
	callTimeout time.Duration
	logger      *slog.Logger

	mutex sync.Mutex
	// queues has an element for each address whose sender goroutine is running.
	queues map[string]*sendQueue
}

type sendQueue struct {
	envelopes []*envelope
	byteCount int
}

func (t *transport) getEndpoint(address string) cluster.Endpoint {
	return cluster.Endpoint{Site: t.client.GetIdentity().Site, Address: address}
}

// enqueueEnvelope reports whether the caller has to start drainQueue.
func (t *transport) enqueueEnvelope(address string, outgoing *envelope) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue, isDraining := t.queues[address]
	if !isDraining {
		queue = &sendQueue{}
		t.queues[address] = queue
	}
	if len(queue.envelopes) < maxQueuedEnvelopes && queue.byteCount < maxQueuedBytes {
		queue.envelopes = append(queue.envelopes, outgoing)
		queue.byteCount += countEntryBytes(outgoing)
	}
	return !isDraining
}

func countEntryBytes(outgoing *envelope) (byteCount int) {
	if outgoing.Raft != nil {
		for _, entry := range outgoing.Raft.message.GetEntries() {
			byteCount += getEntryBytes(entry)
		}
	}
	return byteCount
}

func (t *transport) drainQueue(ctx context.Context, address string) {
	for batch := t.takeBatch(address); len(batch) > 0; batch = t.takeBatch(address) {
		callContext, cancel := context.WithTimeout(ctx, t.callTimeout)
		if _, err := rpc.Call(callContext, t.client, t.getEndpoint(address), t.methods.deliver, batch); err != nil {
			t.logger.Debug("delivery failed", "error", err)
		}
		cancel()
	}
}

// takeBatch empties a queue, or removes it if it is empty.
func (t *transport) takeBatch(address string) []*envelope {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[address]
	batch := queue.envelopes
	*queue = sendQueue{}
	if len(batch) == 0 {
		delete(t.queues, address)
	}
	return batch
}

// sendEnvelope implements network.
func (g *Group) sendEnvelope(address string, outgoing *envelope) {
	g.deferral.sendOrDefer(address, outgoing)
}

func (g *Group) transmitEnvelope(address string, outgoing *envelope) {
	if g.transport.enqueueEnvelope(address, outgoing) {
		g.workers.Go(func() { g.transport.drainQueue(g.lifetime, address) })
	}
}

func (g *Group) acceptEnvelopes(ctx context.Context, batch []*envelope) (protocol.Empty, error) {
	if slices.ContainsFunc(batch, isSnapshot) {
		return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "envelope has a snapshot without data")
	}
	if g.dropsEnvelopes.Load() && len(g.tasks) == cap(g.tasks) {
		return protocol.Empty{}, errLoopBlocked
	}
	ctx, cancel := context.WithTimeoutCause(ctx, deliveryTimeout, errLoopBlocked)
	defer cancel()
	err := g.submitTask(ctx, func() error {
		for _, incoming := range batch {
			if err := g.core.receiveEnvelope(incoming); err != nil {
				return err
			}
		}
		return nil
	})
	g.dropsEnvelopes.Store(errors.Is(err, errLoopBlocked))
	return protocol.Empty{}, err
}
