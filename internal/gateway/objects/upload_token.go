package objects

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/gateway/firstattempts"
)

// retryCommitTimeout bounds how long directories without a majority delay the response to a retry.
const retryCommitTimeout = 500 * time.Millisecond

var errTokensUnsupported = errcode.Errorf(errcode.Unavailable, "%s needs cluster version %d, which is not committed or not yet known to this gateway", uploadtoken.AttemptHeader, cluster.Version6)

// tokenCounters counts the requests with an upload token.
type tokenCounters struct{ skipped, retried, suspected, recorded prometheus.Counter }

func newTokenCounters(registerer prometheus.Registerer) tokenCounters {
	counters := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "haystore_gateway_token_uploads_total", Help: "Uploads with an upload token: first attempts without a register, retries, and delayed, replayed or misrouted requests.",
	}, []string{"attempt"})
	recorded := promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "haystore_gateway_retry_records_total", Help: "Requests with an upload token that could neither adopt nor rule out a first attempt, and so may have left a duplicate.",
	})
	return tokenCounters{counters.WithLabelValues("first"), counters.WithLabelValues("retry"), counters.WithLabelValues("other"), recorded}
}

// tokenUpload has at most one of firstAttempt and retry.
type tokenUpload struct {
	firstAttempt *firstattempts.Entry
	retry        metadata.Retry
	// claim is set with retry.
	claim *pendingClaim
	// receivedBody, if set, is the whole content of a first attempt that can no longer skip the register.
	receivedBody *receivedNeedle
}

// IssueUploadToken returns "" while the uploads of tenant should use their registers.
func (s *Service) IssueUploadToken(tenant cluster.TenantID) string {
	if s.GetClusterVersion() < cluster.Version6 || s.FirstAttempts.IsTenantFull(tenant) {
		return ""
	}
	return uploadtoken.Token{Site: s.Endpoint.Site, Node: s.NodeName, Process: s.Process, IssuedUnixMilli: s.ExpiryClock.GetUploadTime().UnixMilli()}.String()
}

// TryFirstAttempt is StoreObject if attempt may skip the register of idempotency. Otherwise FillIdempotencyRecord can take content.
func (u *Upload) TryFirstAttempt(idempotency IdempotencyRecord, attempt uploadtoken.Attempt, content Content) (_ objectid.ID, hasTried bool, _ error) {
	s := u.service
	if !uploadtoken.IsEligible(u.size, content.TTL) || s.GetClusterVersion() < cluster.Version6 {
		return objectid.ID{}, false, nil
	}
	entry := s.FirstAttempts.BeginAttempt(idempotency.Name.Key, attempt)
	if entry == nil {
		return objectid.ID{}, false, nil
	}
	s.tokenCounters.skipped.Inc()
	u.firstAttempt = entry
	id, err := u.StoreObject(content)
	if u.receivedBody != nil {
		u.firstAttempt = nil
		return objectid.ID{}, false, nil
	}
	return id, true, err
}

// DeclareRetry precedes FillIdempotencyRecord for any other request with a token. It starts the claim of the first attempt.
func (u *Upload) DeclareRetry(attempt uploadtoken.Attempt, idempotency IdempotencyRecord, ttl time.Duration) error {
	s := u.service
	// A proxy may have removed the size of only this request.
	switch mayHaveSkipped := uploadtoken.IsEligible(u.size, ttl) || u.size < 0; {
	case !mayHaveSkipped, s.ExpiryClock.GetUploadTime().Sub(time.UnixMilli(attempt.FirstUnixMilli)) > idempotency.Lifetime:
		return nil
	case s.GetClusterVersion() != 0 && !s.awaitClusterVersion(u.ctx, cluster.Version6): // before the first heartbeat, the token is the evidence
		return errTokensUnsupported
	case s.FirstAttempts.IsTenantFull(u.Tenant):
		return errcode.Errorf(errcode.Busy, "the directory has too many retry records of tenant %d", u.Tenant)
	}
	u.retry = metadata.Retry{Key: idempotency.Name.Key, Site: attempt.Token.Site, Writer: attempt.Token.Process, FirstUnixMilli: attempt.FirstUnixMilli}
	if u.claim = s.startClaim(u.ctx, attempt, idempotency.Name.Key); attempt.IsRetry {
		s.tokenCounters.retried.Inc()
	} else {
		s.tokenCounters.suspected.Inc()
	}
	return nil
}

// proposeAfterClaim calls propose with the state that adopts an acknowledged first attempt, or with nil. If a first attempt
// may exist beside the chosen object, it commits the record of the retry that has stored id. A purge of that needle would
// otherwise erase the record if this process crashed before its report. After a failure the ledger reports the record.
func (u *Upload) proposeAfterClaim(ctx context.Context, id objectid.ID, propose func(first *idempotencyState) (idempotencyState, error)) (idempotencyState, error) {
	if u.claim == nil {
		return propose(nil)
	}
	entry, link := u.entry, u.retry.NewLink(id.FormatUnsigned(), id.Checksum)
	commitRecord := func() {
		ctx, cancel := context.WithTimeout(ctx, retryCommitTimeout)
		defer cancel()
		if u.service.tokenCounters.recorded.Inc(); u.service.Deletion.CommitLinks(ctx, []metadata.CopyLink{link}) == nil {
			entry.SetRetry(metadata.Retry{})
		}
	}
	first := u.claim.awaitResult()
	if !first.IsComplete {
		var commit sync.WaitGroup
		commit.Go(commitRecord)
		defer commit.Wait()
		return propose(nil)
	} else if len(first.UnsignedIDs) == 0 {
		entry.SetRetry(metadata.Retry{})
		return propose(nil)
	}
	chosen, err := propose(newIdempotencyState(first.UnsignedIDs[0], first.Attributes))
	if chosen.ObjectID == first.UnsignedIDs[0] {
		entry.SetRetry(metadata.Retry{})
	} else {
		commitRecord()
	}
	return chosen, err
}

// setTokenAttribute follows the creation of u.entry.
func (u *Upload) setTokenAttribute(builder *needle.RecordBuilder) error {
	if u.firstAttempt != nil {
		key := u.firstAttempt.GetKey()
		return builder.SetAttribute(needle.AttributeFirstAttempt, key[:])
	} else if u.retry.Writer == 0 {
		return nil
	}
	u.entry.SetRetry(u.retry)
	return builder.SetAttribute(needle.AttributeRetry, u.retry.EncodeAttribute())
}
