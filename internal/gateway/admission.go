package gateway

import (
	"cmp"
	"errors"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/protocol"
)

// A node is busy if it had minBusyPeriods between two heartbeats. A pause causes fewer.
const minBusyPeriods = 4

// ErrRateLimited refuses a request beyond its token's rate.
var ErrRateLimited = errors.New("the token's requests exceed its rate at this gateway")

// Operation is the kind of a request, for admission, metrics and logs.
type Operation int

// The operations.
const (
	OperationRead Operation = iota
	OperationUpload
	OperationDelete
	// OperationList is a GET of an S3 bucket, or of the list of buckets.
	OperationList
	OperationOther
	OperationCount
)

// IsWrite reports whether the operation needs the other site.
func (op Operation) IsWrite() bool { return op == OperationUpload || op == OperationDelete }

// Request is what admission needs to know about a request.
type Request struct {
	Operation Operation
	Grant     auth.Grant
	// ReadSize is the size of the object whose content a read returns.
	ReadSize int64
	// BodySize is negative if it is unknown.
	BodySize int
	// IsBatch is set if the request itself asks for the lowest priority.
	IsBatch bool
	// IsWholeUpload is set if the body is a whole object, which an outage of the link refuses without any wait.
	IsWholeUpload bool
}

// Connection queues a client's current request in the node's scheduler.
type Connection interface {
	AdmitRequest(class admission.Class, cost admission.Cost, abort <-chan struct{}) error
}

// ScheduleRequest applies the token's rate limit, and waits for the scheduler.
func (s *Service) ScheduleRequest(conn Connection, request Request) error {
	if !request.Grant.AllowRequest() {
		return ErrRateLimited
	}
	if err := s.Link.GetOutage(); err != nil && request.IsWholeUpload {
		return err
	}
	if err := s.Routes.AwaitReady(); err != nil {
		return err
	}
	class, cost := classifyRequest(request)
	if request.Grant.IsBatch || request.IsBatch {
		class = admission.Batch
	}
	if !request.Operation.IsWrite() {
		return conn.AdmitRequest(class, cost, nil)
	}
	// This wait may be longer than the 2 s in which a link cut has to refuse the request.
	if err := conn.AdmitRequest(class, cost, s.Link.WatchLink()); err != nil {
		return cmp.Or(s.Link.GetOutage(), err)
	}
	return nil
}

func classifyRequest(request Request) (admission.Class, admission.Cost) {
	switch {
	case request.Operation == OperationUpload && request.BodySize > writer.MaxImageBytes:
		return admission.ClipWrites, admission.WriteCost
	case request.Operation == OperationDelete && request.BodySize <= 0:
		return admission.Writes, admission.DeleteCost
	case request.Operation.IsWrite():
		return admission.Writes, admission.WriteCost
	case request.ReadSize > writer.MaxImageBytes:
		return admission.ClipReads, admission.ReadCost
	}
	return admission.ImageReads, admission.ReadCost
}

// reportLoad describes the time since its previous call.
func (s *Service) reportLoad(heartbeat *protocol.HeartbeatRequest) {
	status := s.Scheduler.GetStatus()
	heartbeat.IsBusy = status.BusyPeriodCount-s.reportedBusyPeriods.Swap(status.BusyPeriodCount) >= minBusyPeriods
	heartbeat.IsOverloaded = heartbeat.IsBusy && status.WaitingCount > 0
}
