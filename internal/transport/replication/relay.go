package replication

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// blockingLagTimeout is how long a third replica without progress may keep a relay from taking records.
const blockingLagTimeout = time.Second

// relay forwards the records of one volume from the link to this site's write replicas.
type relay struct {
	reservation
	server     *server
	sendStatus func(status []byte, isUrgent bool)
	// request is nil until the stream's header has arrived. senders is empty if that was invalid.
	request *relayRequest
	senders []*sender

	mutex    sync.Mutex
	progress []progress
	// laggingSince is set while one replica lacks records that two have confirmed. Its progress restarts it.
	laggingSince time.Time
	isClosed     bool
}

func (s *server) acceptRelay(sendStatus func([]byte, bool)) sitelink.Handler {
	return &relay{reservation: reservation{pools: s.relayMemory}, server: s, sendStatus: sendStatus}
}

// ReserveMemory implements sitelink.Handler. It fails a lagging replica whose records block the stream, so that the writer
// repeats its uploads in another volume. It hedges no record that has yet to cross the link.
func (r *relay) ReserveMemory(length int, isRequired bool) bool {
	if r.reservation.ReserveMemory(length, isRequired) {
		return true
	}
	if position := r.findOverdueReplica(); position >= 0 {
		r.reportProgress(position, 0, fmt.Errorf("it has lagged for %s, and the relay has no memory for further records", blockingLagTimeout))
	}
	return false
}

// findOverdueReplica returns -1 unless a replica has lagged for blockingLagTimeout.
func (r *relay) findOverdueReplica() (position int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.laggingSince.IsZero() || time.Since(r.laggingSince) < blockingLagTimeout {
		return -1
	}
	leastCount := getLeastCount(r.progress)
	return slices.IndexFunc(r.progress, func(replica progress) bool { return replica.durableCount == leastCount })
}

// HandleMessage implements sitelink.Handler.
func (r *relay) HandleMessage(message buffer.Ref) {
	defer message.Release()
	handle := r.forwardRecord
	if r.request == nil {
		handle = r.openReplicas
	}
	if err := handle(message); err != nil {
		r.reportProgress(0, 0, err)
	}
}

func (r *relay) openReplicas(header buffer.Ref) error {
	s := r.server
	r.request = &relayRequest{}
	err := cbor.Unmarshal(header.Bytes, r.request)
	if count := len(r.request.Targets); err == nil && (count < cluster.ReplicasPerSite || count > cluster.MaxWriteReplicasPerSite) {
		err = fmt.Errorf("it has %d targets, expected 2 or 3", count)
	}
	if err != nil {
		r.request.Targets = make([]target, cluster.ReplicasPerSite)
	}
	if r.progress = make([]progress, len(r.request.Targets)); err != nil {
		return fmt.Errorf("decode relay request: %w", err)
	}
	for position, target := range r.request.Targets {
		request := openRequest{Replica: target.Request, IsRelayed: true}
		open := s.unreachable.trackOpener(target.Endpoint, newStreamOpener(s.Client, target.Endpoint, request, nil))
		if s.Store != nil && target.Request.WriteReplica.Process == s.Node.Process {
			open = s.newReplicaOpener(request)
		}
		r.senders = append(r.senders, startSender(open, func(durableCount cluster.Sequence, err error) {
			r.reportProgress(position, durableCount, err)
		}))
	}
	return nil
}

func (r *relay) forwardRecord(record buffer.Ref) error {
	header, err := needle.ParseHeader(record.Bytes, r.request.Targets[0].Request.Salt)
	if err != nil {
		return err
	}
	r.assignRecord(header.Key.Sequence, len(record.Bytes))
	for _, s := range r.senders {
		s.queueRecord(record.Retain())
	}
	return nil
}

func (r *relay) reportProgress(position int, durableCount cluster.Sequence, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, previousLeastCount, previousQuorumCount := r.progress[position], getLeastCount(r.progress), getQuorumCount(r.progress)
	if r.progress[position] = previous.merge(newProgress(durableCount, err)); r.progress[position] == previous || r.isClosed {
		return
	}
	if target := r.request.Targets[position].Request; isFailure(err) {
		r.server.Logger.Info("replica stopped taking appends", "volume", target.Volume, "node", target.WriteReplica.Node, "error", err)
	}
	leastCount, quorumCount := getLeastCount(r.progress), getQuorumCount(r.progress)
	if leastCount == quorumCount {
		r.laggingSince = time.Time{}
	} else if r.laggingSince.IsZero() || leastCount > previousLeastCount {
		r.laggingSince = time.Now()
	}
	r.releaseBefore(leastCount)
	status := make([]byte, 0, len(r.progress)*progressSize)
	for _, replica := range r.progress {
		status = replica.appendFrame(status)
	}
	r.sendStatus(status, quorumCount > previousQuorumCount || r.progress[position].state != previous.state)
}

// Close implements sitelink.Handler.
func (r *relay) Close(isFinished bool) {
	r.mutex.Lock()
	r.isClosed = true
	r.mutex.Unlock()
	cause := errDetached
	if isFinished {
		cause = errFinished
	}
	for _, s := range r.senders {
		s.stop(cause)
	}
	r.releaseAll()
}
