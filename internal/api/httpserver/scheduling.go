package httpserver

import (
	"bytes"
	"errors"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/latency/backlog"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/sys/socket"
)

// minAbandonedWait saves a system call after a wait that is too short for a client to give up.
const minAbandonedWait = time.Millisecond

// ErrClientGone ends a request whose client has closed the connection before its start.
var ErrClientGone = errors.New("the client has closed the connection")

// HasBatchPriority reports whether the request has the lowest urgency of RFC 9218. As in any dictionary field, the last
// member of a name counts, and its parameters do not.
func HasBatchPriority(header *fasthttp.RequestHeader) (isBatch bool) {
	for _, value := range header.PeekAll("Priority") {
		for member := range bytes.SplitSeq(value, []byte(",")) {
			member, _, _ = bytes.Cut(member, []byte(";"))
			if urgency, isUrgency := bytes.CutPrefix(bytes.TrimSpace(member), []byte("u=")); isUrgency {
				isBatch = string(urgency) == "7"
			}
		}
	}
	return isBatch
}

// AdmitRequest waits until the current request may start, and sets Ticket. It returns ErrClientGone, or
// admission.ErrRefused if the wait is too long or abort is closed.
func (c *Conn) AdmitRequest(class admission.Class, cost admission.Cost, abort <-chan struct{}) (err error) {
	state := c.GetState()
	if state.Peer != socket.PeerConnected && c.IsClientGone() {
		return ErrClientGone
	}
	c.Trace.IsBatch.Store(class == admission.Batch)
	start := time.Now()
	c.Ticket, err = c.listener.options.Scheduler.AdmitUnless(class, cost, state.InputAge, abort)
	delay := state.InputAge + time.Since(start)
	if err == nil && c.Ticket.GetMaxWait() > 0 {
		c.Trace.SetQueueBudget(max(c.Ticket.GetMaxWait()-delay, 1))
	}
	if delay >= backlog.MinReportedDelay && class != admission.Batch {
		c.AddField(backlog.HeaderServerTiming, backlog.AppendQueueDelay(nil, delay))
	}
	if c.Ticket.WaitTime < minAbandonedWait {
		return err
	}
	requesttrace.RecordStage(&c.Trace, time.Now().Add(-c.Ticket.WaitTime), func() string { return "wait for cpu" })
	if c.IsClientGone() {
		c.Ticket.ReportClientTimeout()
		return ErrClientGone
	}
	return nil
}

// PaceRefusal is admission.Scheduler.PaceRefusal for a request whose handler began at start. It also lets
// the server skip the body, whatever the check of BeginUpload says, so that the connection can stay open.
func PaceRefusal(request *fasthttp.RequestCtx, start time.Time, isWrite bool) {
	c := GetConn(request)
	scheduler := c.listener.options.Scheduler
	// Uploads are refused before their clients time out, so retries would never return to the pending connections.
	if isWrite && !c.usesTLS() && scheduler.HoldsManyWrites() && scheduler.IsOverloaded() {
		request.SetConnectionClose()
	}
	if c.checkUpload != nil {
		c.checkUpload = func() error { return nil }
	}
	if c.hasRegularSlot { // any other has waited for one, and health checks need the reserve
		scheduler.PaceRefusal(max(time.Since(start), c.GetState().InputAge), isWrite)
	}
}

// admitHandshake runs once the first bytes of a TLS connection have arrived.
func (c *Conn) admitHandshake() error {
	ticket, err := c.listener.options.Scheduler.Admit(admission.Connections, admission.HandshakeCost, 0)
	if err == nil && c.socket.GetState().Peer != socket.PeerConnected {
		ticket.ReportClientTimeout()
		return ErrClientGone
	}
	return err
}
