package replication

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const (
	// reattachTimeout is how long a replica without a relay stays open for the next one, while the other site is
	// reachable. It also bounds the opening.
	reattachTimeout     = time.Minute
	orphanCheckInterval = reattachTimeout / 6
)

// replica is a write replica in this process that outlives the streams to it. Records with the same sequence number
// come from the same writer and are equal, so it does not matter which stream delivers one first.
type replica struct {
	salt uint32
	// opened is closed once sink is set or the replica has ended.
	opened chan struct{}
	// ctx ends with the replica, and end makes it so.
	ctx context.Context
	end context.CancelCauseFunc

	mutex        sync.Mutex
	sink         protocol.AppendSink
	nextSequence cluster.Sequence
	durableCount cluster.Sequence
	// sealRequest is nil or protocol.ErrSealRequested.
	sealRequest error
	// endsWhenDurable is set once the replica's only stream has broken.
	endsWhenDurable bool
	// attachments is not modified in place. orphanTimer runs while it is empty.
	attachments []*attachment
	orphanTimer *time.Timer
	// orphanedAt is the start of reattachTimeout.
	orphanedAt time.Time
}

// attachment is one stream's or relay's destination.
type attachment struct {
	replica *replica
	observe protocol.AppendObserver
}

// newReplicaOpener attaches to the replica, and creates it if it is new. The store refuses one that has ended.
func (s *server) newReplicaOpener(request openRequest) openFunc {
	return func(ctx context.Context, observe protocol.AppendObserver) (destination, error) {
		r := s.findReplica(request.Replica)
		select {
		case <-r.opened:
			return r.addAttachment(observe)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (s *server) findReplica(request protocol.OpenAppendRequest) *replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.replicas[request.WriteReplica.Shard]
	if r == nil {
		r = &replica{salt: request.Salt, opened: make(chan struct{}), orphanedAt: time.Now()}
		r.ctx, r.end = context.WithCancelCause(context.Background())
		r.mutex.Lock()
		r.orphanTimer = time.AfterFunc(orphanCheckInterval, func() { r.checkOrphan(s.IsCutOff()) })
		r.mutex.Unlock()
		s.replicas[request.WriteReplica.Shard] = r
		go s.runReplica(r, request)
	}
	return r
}

// checkOrphan ends a replica whose reattachTimeout has passed. A link outage restarts that timeout.
func (r *replica) checkOrphan(isCutOff bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isCutOff {
		r.orphanedAt = time.Now()
	}
	switch {
	case len(r.attachments) > 0 || r.ctx.Err() != nil:
	case time.Since(r.orphanedAt) >= reattachTimeout:
		r.end(errDetached)
	default:
		r.orphanTimer.Reset(orphanCheckInterval)
	}
}

func (s *server) runReplica(r *replica, request protocol.OpenAppendRequest) {
	var err error
	if r.sink, err = s.Store.OpenAppend(r.ctx, request, r.recordProgress); err != nil {
		r.end(err)
	}
	close(r.opened)
	if <-r.ctx.Done(); err == nil {
		r.sink.Close()
	}
	s.mutex.Lock()
	delete(s.replicas, request.WriteReplica.Shard)
	s.mutex.Unlock()

	r.mutex.Lock()
	r.orphanTimer.Stop()
	attachments := r.attachments
	r.mutex.Unlock()
	for _, a := range attachments {
		a.observe(0, context.Cause(r.ctx))
	}
}

func (r *replica) recordProgress(durableCount cluster.Sequence, err error) {
	if isFailure(err) {
		r.end(err)
		return
	}
	r.mutex.Lock()
	if r.durableCount, r.sealRequest = durableCount, err; r.endsWhenDurable && durableCount >= r.nextSequence {
		r.end(errFinished)
	}
	attachments := r.attachments
	r.mutex.Unlock()
	for _, a := range attachments {
		a.observe(durableCount, err)
	}
}

func (r *replica) addAttachment(observe protocol.AppendObserver) (destination, error) {
	added := &attachment{r, observe}
	r.mutex.Lock()
	r.orphanTimer.Stop()
	r.attachments = append(slices.Clip(r.attachments), added)
	durableCount, sealRequest := r.durableCount, r.sealRequest
	r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return nil, context.Cause(r.ctx)
	}
	observe(durableCount, sealRequest)
	return added, nil
}

func (a *attachment) writeRecords(records ...buffer.Ref) (isQueued bool) {
	for _, record := range records {
		isQueued = a.writeRecord(record)
	}
	return isQueued
}

func (a *attachment) writeRecord(record buffer.Ref) (isQueued bool) {
	r := a.replica
	header, err := needle.ParseHeader(record.Bytes, r.salt)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case err != nil:
		r.end(err)
	case header.Key.Sequence > r.nextSequence:
		r.end(fmt.Errorf("received needle %s, expected sequence number %d", header.Key, r.nextSequence))
	case header.Key.Sequence == r.nextSequence:
		r.nextSequence++
		isQueued = r.sink.Append(record.Retain())
	}
	record.Release()
	return isQueued
}

// finishWhenDurable is close for a replica that still writes the records which it has received.
func (a *attachment) finishWhenDurable() {
	r := a.replica
	r.mutex.Lock()
	r.endsWhenDurable = true
	isDurable := r.durableCount >= r.nextSequence
	r.mutex.Unlock()
	a.close(isDurable)
}

func (a *attachment) close(isFinished bool) {
	r := a.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.attachments = slices.DeleteFunc(slices.Clone(r.attachments), func(other *attachment) bool { return other == a })
	if isFinished {
		r.end(errFinished)
	} else if len(r.attachments) == 0 && r.ctx.Err() == nil {
		r.orphanedAt = time.Now()
		r.orphanTimer.Reset(orphanCheckInterval)
	}
}
