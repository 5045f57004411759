package consensus

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// snapshotStallTimeout bounds each read and write of a transfer.
	snapshotStallTimeout = 20 * time.Second
	// snapshotInstallTimeout bounds the wait for the recipient's confirmation.
	snapshotInstallTimeout = 5 * time.Minute
)

// sendSnapshot implements network. While a transfer to the same ID is running, its outcome is reported for both.
func (g *Group) sendSnapshot(address string, outgoing *envelope) {
	id := outgoing.Raft.message.GetTo()
	if g.transfers[id] != nil {
		return
	}
	iterator, err := g.storage.openApplicationState()
	ctx, cancel := context.WithCancel(g.lifetime)
	g.transfers[id] = cancel
	g.workers.Go(func() {
		defer cancel()
		if err == nil {
			err = errors.Join(g.streamSnapshot(ctx, address, outgoing, iterator), iterator.Close())
		}
		if err != nil {
			g.logger.Warn("snapshot transfer failed", "address", address, "error", err)
			g.metrics.snapshots.WithLabelValues("failed").Inc()
			wakeup.Sleep(ctx, g.config.ElectionTimeout.Get())
		} else {
			g.metrics.snapshots.WithLabelValues("sent").Inc()
		}
		_ = g.submitTask(g.lifetime, func() error { // fails only once the member has stopped
			delete(g.transfers, id)
			g.core.finishSnapshot(id, err == nil)
			return nil
		})
	})
}

func (g *Group) streamSnapshot(ctx context.Context, address string, outgoing *envelope, iterator *pebble.Iterator) error {
	openContext, cancel := context.WithTimeout(ctx, snapshotStallTimeout)
	defer cancel()
	stream, err := rpc.OpenStream(openContext, g.transport.client, g.transport.getEndpoint(address), g.transport.methods.snapshot, outgoing)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	if err := encodeSnapshot(pacedWriter{ctx, stream, g.snapshotLimiter}, iterator); err != nil {
		return err
	}
	_ = stream.SetDeadline(time.Now().Add(snapshotInstallTimeout))
	_, err = io.ReadFull(stream, make([]byte, 1))
	return err
}

// acceptSnapshot admits one transfer at a time. Raft sees the descriptor only once the data is staged.
func (g *Group) acceptSnapshot(_ context.Context, incoming *envelope) (func(*rpc.Stream), error) {
	if !isSnapshot(incoming) {
		return nil, errcode.Errorf(errcode.Invalid, "snapshot stream has no descriptor")
	}
	if !g.stagingMutex.TryLock() {
		return nil, errcode.Errorf(errcode.Overloaded, "another snapshot is being received")
	}
	if g.lifetime.Err() != nil {
		g.stagingMutex.Unlock()
		return nil, errStopped
	}
	return func(stream *rpc.Stream) {
		defer g.stagingMutex.Unlock()
		defer context.AfterFunc(g.lifetime, func() { _ = stream.Close() })()
		if err := errors.Join(g.receiveSnapshot(stream, incoming), g.storage.discardStaged()); err != nil {
			g.logger.Warn("receiving a snapshot failed", "sender", incoming.Sender.Name, "error", err)
		}
	}, nil
}

func (g *Group) receiveSnapshot(stream *rpc.Stream, incoming *envelope) error {
	g.isStaging.Store(true)
	staged, err := g.storage.stageSnapshot(stallDetectingReader{stream}, stagedTableBytes)
	g.isStaging.Store(false)
	if err != nil {
		return err
	}
	processed := make(chan struct{})
	err = g.submitTask(g.lifetime, func() error {
		defer close(processed)
		g.storage.staged = staged
		defer func() { g.storage.staged = nil }()
		if err := g.core.receiveEnvelope(incoming); err != nil {
			return err
		}
		return g.core.flush()
	})
	if err != nil {
		return err
	}
	select {
	case <-processed:
	case <-g.lifetime.Done():
		return errStopped
	}
	g.metrics.snapshots.WithLabelValues("received").Inc()
	_ = stream.SetDeadline(time.Now().Add(snapshotStallTimeout))
	_, err = stream.Write([]byte{0})
	return err
}

func isSnapshot(incoming *envelope) bool {
	return incoming.Raft != nil && incoming.Raft.message.GetType() == raftpb.MsgSnap
}

// pacedWriter limits the rate of a transfer.
type pacedWriter struct {
	ctx     context.Context
	stream  *rpc.Stream
	limiter *rate.Limiter
}

func (w pacedWriter) Write(source []byte) (int, error) {
	written := 0
	for written < len(source) {
		count := min(len(source)-written, w.limiter.Burst())
		if err := w.limiter.WaitN(w.ctx, count); err != nil {
			return written, err
		}
		_ = w.stream.SetDeadline(time.Now().Add(snapshotStallTimeout))
		if _, err := w.stream.Write(source[written:][:count]); err != nil {
			return written, err
		}
		written += count
	}
	return written, nil
}

type stallDetectingReader struct{ stream *rpc.Stream }

func (r stallDetectingReader) Read(destination []byte) (int, error) {
	_ = r.stream.SetDeadline(time.Now().Add(snapshotStallTimeout))
	return r.stream.Read(destination)
}
