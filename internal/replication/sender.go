package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
)

// Replica is a Target and the observer of its progress.
type Replica struct {
	Target
	Observe rpc.AppendObserver
}

var errReplicaFailed = errors.New("replica stopped taking appends")

// sender is the rpc.AppendSink at the writing end of a stream.
type sender struct {
	stream *rpc.Stream
	queued wakeup.Signal

	mutex       sync.Mutex
	queue       []buffer.Ref
	unsentBytes int
	isClosed    bool
}

// OpenStream creates the copy on receiver and, unless relay is nil, on relay through it. ctx covers only the
// opening. A broken connection is reported to receiver's observer.
func OpenStream(ctx context.Context, client *rpc.Client, receiver Replica, relay *Replica) (rpc.AppendSink, error) {
	request := openRequest{Replica: receiver.Request}
	observers := []rpc.AppendObserver{receiver.Observe}
	if relay != nil {
		request.Relay = &relay.Target
		observers = append(observers, relay.Observe)
	}
	stream, err := openAppend.OpenStream(ctx, client, receiver.Endpoint, request)
	if err != nil {
		return nil, err
	}
	s := &sender{stream: stream, queued: wakeup.NewSignal()}
	go s.sendRecords()
	go s.receiveProgress(observers)
	return s, nil
}

func (s *sender) Append(record buffer.Ref) {
	s.mutex.Lock()
	s.unsentBytes += len(record.Bytes)
	isAccepted := !s.isClosed && s.unsentBytes <= rpc.MaxAppendBacklog
	if isAccepted {
		s.queue = append(s.queue, record)
	}
	s.mutex.Unlock()
	if !isAccepted {
		record.Release()
		s.Close()
	}
	s.queued.Notify()
}

func (s *sender) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	_ = s.stream.Close()
	s.queued.Notify()
}

func (s *sender) sendRecords() {
	var batch []buffer.Ref
	var vectors [][]byte
	sentBytes := 0
	for isClosed := false; !isClosed; {
		<-s.queued
		s.mutex.Lock()
		batch, s.queue = s.queue, batch[:0]
		s.unsentBytes -= sentBytes
		isClosed = s.isClosed
		s.mutex.Unlock()

		vectors, sentBytes = vectors[:0], 0
		for _, record := range batch {
			vectors = append(vectors, record.Bytes)
			sentBytes += len(record.Bytes)
		}
		if len(vectors) > 0 && s.stream.WriteBuffers(vectors...) != nil {
			s.Close()
		}
		for _, record := range batch {
			record.Release()
		}
		clear(batch)
		clear(vectors)
	}
}

func (s *sender) receiveProgress(observers []rpc.AppendObserver) {
	defer s.Close()
	var last progress
	var frame [progressSize]byte
	for {
		if _, err := io.ReadFull(s.stream, frame[:]); err != nil {
			observers[receiverIndex](last.counts[receiverIndex], fmt.Errorf("append stream: %w", err))
			return
		}
		current := decodeProgress(frame)
		for index, observe := range observers {
			if int(current.fault) == index+1 {
				observe(last.counts[index], errReplicaFailed)
				return
			}
			if current.counts[index] > last.counts[index] {
				observe(current.counts[index], nil)
			}
		}
		last = current
	}
}
