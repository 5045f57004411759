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

func (s *sender) Append(records ...buffer.Ref) {
	defer s.queued.Notify()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, records...)
	for _, record := range records {
		s.unsentBytes += len(record.Bytes)
	}
	if s.isClosed || s.unsentBytes > rpc.MaxAppendBacklog {
		s.isClosed, s.queue = true, buffer.ReleaseAll(s.queue)
		_ = s.stream.Close()
	}
}

func (s *sender) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	_ = s.stream.Close()
	s.queued.Notify()
}

func (s *sender) sendRecords() {
	var records []buffer.Ref
	var pieces [][]byte
	for isClosed := false; !isClosed; {
		<-s.queued
		s.mutex.Lock()
		records, s.queue = s.queue, records
		sentBytes := s.unsentBytes
		isClosed = s.isClosed
		s.mutex.Unlock()

		pieces = appendBatches(pieces[:0], records)
		if len(pieces) > 0 && s.stream.WriteBuffers(pieces...) != nil {
			s.Close()
		}
		clear(pieces)
		records = buffer.ReleaseAll(records)
		s.mutex.Lock()
		s.unsentBytes -= sentBytes
		s.mutex.Unlock()
	}
}

// appendBatches appends the wire form of records to pieces.
func appendBatches(pieces [][]byte, records []buffer.Ref) [][]byte {
	var count []byte
	byteCount := 0
	for _, record := range records {
		if count == nil || count[0] == maxBatchRecords || byteCount >= maxBatchBytes {
			count, byteCount = []byte{0}, 0
			pieces = append(pieces, count)
		}
		count[0]++
		byteCount += len(record.Bytes)
		pieces = append(pieces, record.Bytes)
	}
	return pieces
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
