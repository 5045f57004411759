package objects

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
)

// claimTimeout is how long after its append a retry waits for the process of its token. The append has taken a round trip
// between the sites, so only a paused or unreachable process costs this time.
const claimTimeout = 100 * time.Millisecond

// pendingClaim is a call of protocol.ClaimFirstAttempt, which runs beside the body and the append of a retry.
type pendingClaim struct {
	done   chan struct{}
	result protocol.FirstAttempt
}

func (s *Service) startClaim(ctx context.Context, attempt uploadtoken.Attempt, key protocol.RegisterKey) *pendingClaim {
	token, pending := attempt.Token, &pendingClaim{done: make(chan struct{})}
	claim := protocol.FirstAttemptClaim{
		Node: token.Node, Writer: token.Process, Query: protocol.FirstAttemptQuery{Key: key, FirstUnixMilli: attempt.FirstUnixMilli},
		CallerUnixMilli: s.ExpiryClock.GetUploadTime().UnixMilli(),
	}
	sendClaim := func() {
		defer close(pending.done)
		ctx, cancel := context.WithTimeout(ctx, register.CallTimeout)
		defer cancel()
		// After an error, the result is undecided.
		if token.Site == s.Endpoint.Site {
			pending.result, _ = s.ClaimFirstAttempt(ctx, claim)
		} else if peers := s.Link.ListPeerGateways(); len(peers) > 0 {
			pending.result, _ = bindHolderCall(s, protocol.ClaimFirstAttempt)(ctx, peers[0], claim)
		}
	}
	if token.Site == s.Endpoint.Site && token.Node == s.NodeName {
		sendClaim()
	} else {
		go sendClaim()
	}
	return pending
}

// awaitResult returns the zero value after a failure or claimTimeout.
func (c *pendingClaim) awaitResult() protocol.FirstAttempt {
	select {
	case <-c.done:
		return c.result
	case <-time.After(claimTimeout):
		return protocol.FirstAttempt{}
	}
}

// ClaimFirstAttempt serves protocol.ClaimFirstAttempt.
func (s *Service) ClaimFirstAttempt(ctx context.Context, claim protocol.FirstAttemptClaim) (protocol.FirstAttempt, error) {
	if claim.Node == s.NodeName || claim.Node == "" {
		s.DetectPause()
		return s.FirstAttempts.ClaimAttempt(claim)
	}
	writer := s.FindNode(claim.Node)
	if writer == nil || writer.Health == cluster.Down {
		return protocol.FirstAttempt{}, errcode.Errorf(errcode.Conflict, "node %q is unknown or down", claim.Node)
	}
	claim.Node = ""
	return bindHolderCall(s, protocol.ClaimFirstAttempt)(ctx, writer.Node.Endpoint, claim)
}
