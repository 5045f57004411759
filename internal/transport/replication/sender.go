package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

var (
	errReplicaFailed = errors.New("replica stopped taking appends")
	// errFinished and errDetached end a sender. After the latter, another relay may continue.
	errFinished = errors.New("volume is closed")
	errDetached = errors.New("volume has left this relay")
)

// finishTimeout is how long a stalled store can hold a sender that has ended.
const finishTimeout = time.Second

// destination is an open replica, in this process or behind a stream.
type destination interface {
	// writeRecords takes over the references. It may block. Failures go to the replica's observer.
	writeRecords(records ...buffer.Ref) (isQueued bool)
	close(isFinished bool)
}

type openFunc func(ctx context.Context, observe protocol.AppendObserver) (destination, error)

// sender queues the records of one replica, so that neither its opening nor a slow store blocks the caller.
type sender struct {
	ctx    context.Context
	stop   context.CancelCauseFunc
	queued wakeup.Signal

	mutex sync.Mutex
	queue []buffer.Ref
}

// startSender reports a durable count of zero once the replica is open. Calls of observe may overlap.
func startSender(open openFunc, observe protocol.AppendObserver) *sender {
	s := &sender{queued: wakeup.NewSignal()}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	go func() {
		defer func() { buffer.ReleaseAll(s.takeQueue()) }()
		opened, err := open(s.ctx, observe)
		if observe(0, err); err != nil {
			s.stop(err)
			return
		}
		for ; s.ctx.Err() == nil; s.queued.WaitIndefinitely(s.ctx) {
			if records := s.takeQueue(); len(records) > 0 {
				opened.writeRecords(records...)
			}
		}
		opened.close(errors.Is(context.Cause(s.ctx), errFinished))
	}()
	return s
}

// queueRecord takes over the reference.
func (s *sender) queueRecord(record buffer.Ref) {
	s.queueSilently(record)
	s.queued.Notify()
}

// queueSilently is queueRecord that leaves it to the caller to notify queued.
func (s *sender) queueSilently(record buffer.Ref) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue = append(s.queue, record); s.ctx.Err() != nil {
		s.queue = buffer.ReleaseAll(s.queue)
	}
}

func (s *sender) takeQueue() (records []buffer.Ref) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records, s.queue = s.queue, nil
	return records
}

// sinkDestination is a replica in the writer's own process.
type sinkDestination struct{ sink protocol.AppendSink }

func (d sinkDestination) writeRecords(records ...buffer.Ref) bool { return d.sink.Append(records...) }
func (d sinkDestination) close(bool)                              { d.sink.Close() }

func newSinkOpener(store protocol.LocalStore, request protocol.OpenAppendRequest) openFunc {
	return func(ctx context.Context, observe protocol.AppendObserver) (destination, error) {
		sink, err := store.OpenAppend(ctx, request, observe)
		return sinkDestination{sink}, err
	}
}

// streamDestination is a replica in another process of this site.
type streamDestination struct{ stream *rpc.Stream }

// newStreamOpener passes the counts of receipts to onReceipt, which may be nil.
func newStreamOpener(client *rpc.Client, endpoint cluster.Endpoint, request openRequest, onReceipt func(cluster.Sequence)) openFunc {
	return func(ctx context.Context, observe protocol.AppendObserver) (destination, error) {
		// Without frameFinish, a store that has opened the replica would keep it for reattachTimeout.
		openCtx, cancelOpen := context.WithCancel(context.WithoutCancel(ctx))
		defer cancelOpen()
		defer context.AfterFunc(ctx, func() {
			if errors.Is(context.Cause(ctx), errFinished) {
				wakeup.Sleep(openCtx, finishTimeout)
			}
			cancelOpen()
		})()
		stream, err := rpc.OpenStream(openCtx, client, endpoint, openAppend, request)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = stream.SetDeadline(time.Now().Add(finishTimeout)) })
		go func() {
			defer stream.Close()
			observe(0, receiveProgress(stream, observe, onReceipt))
		}()
		return streamDestination{stream}, nil
	}
}

func (d streamDestination) writeRecords(records ...buffer.Ref) bool {
	defer buffer.ReleaseAll(records)
	kind, buffers := []byte{frameRecord}, make([][]byte, 0, 2*len(records))
	for _, record := range records {
		buffers = append(buffers, kind, record.Bytes)
	}
	err := d.stream.WriteBuffers(buffers...)
	if err != nil {
		_ = d.stream.Close()
	}
	return err == nil
}

// close leaves a finished stream to the store, because a reset could overtake frameFinish.
func (d streamDestination) close(isFinished bool) {
	if !isFinished || d.stream.WriteBuffers([]byte{frameFinish}) != nil {
		_ = d.stream.Close()
	}
}

// receiveProgress returns the reason for which the stream has ended.
func receiveProgress(stream io.Reader, observe protocol.AppendObserver, onReceipt func(cluster.Sequence)) error {
	for frame := make([]byte, progressSize); ; {
		if _, err := io.ReadFull(stream, frame); err != nil {
			return fmt.Errorf("append stream: %w", err)
		}
		reported := decodeProgress(frame)
		if replicaState(frame[0]) == frameReceipt && onReceipt != nil {
			onReceipt(reported.durableCount)
			continue
		}
		if reported.state != stateOpen {
			return errReplicaFailed
		}
		observe(reported.durableCount, reported.getSealRequest())
	}
}
