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
type tokenCounters struct{ skipped, retried, suspected prometheus.Counter }

func newTokenCounters(registerer prometheus.Registerer) tokenCounters {
	counters := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "haystore_gateway_token_uploads_total", Help: "Uploads with an upload token: first attempts without a register, retries, and delayed, replayed or misrouted requests.",
	}, []string{"attempt"})
	return tokenCounters{counters.WithLabelValues("first"), counters.WithLabelValues("retry"), counters.WithLabelValues("other")}
}

// tokenUpload has at most one of firstAttempt and retry.
type tokenUpload struct {
	firstAttempt *firstattempts.Entry
	retry        metadata.Retry
	// receivedBody, if set, is the whole content of a first attempt that took too long to skip the register.
	receivedBody *receivedNeedle
}

// IssueUploadToken returns "" while the uploads of tenant should use their registers.
func (s *Service) IssueUploadToken(tenant cluster.TenantID) string {
	if s.GetClusterVersion() < cluster.Version6 || s.FirstAttempts.IsTenantFull(tenant) {
		return ""
	}
	return uploadtoken.Token{Site: s.Endpoint.Site, Process: s.Process, IssuedUnixMilli: s.ExpiryClock.GetUploadTime().UnixMilli()}.String()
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
	defer entry.EndAttempt()
	s.tokenCounters.skipped.Inc()
	u.firstAttempt = entry
	id, err := u.StoreObject(content)
	if u.receivedBody != nil {
		u.firstAttempt = nil
		return objectid.ID{}, false, nil
	}
	return id, true, err
}

// DeclareRetry precedes FillIdempotencyRecord for any other request with a token. It makes the directories search for the
// first attempt. arrivedAt is a time of the ExpiryClock's GetUploadTime.
func (u *Upload) DeclareRetry(attempt uploadtoken.Attempt, arrivedAt time.Time, idempotency IdempotencyRecord, ttl time.Duration) error {
	s := u.service
	// A proxy may have removed the size of only this request.
	switch mayHaveSkipped := uploadtoken.IsEligible(u.size, ttl) || u.size < 0; {
	case !mayHaveSkipped, arrivedAt.Sub(time.UnixMilli(attempt.FirstUnixMilli)) > idempotency.Lifetime:
		return nil
	case s.GetClusterVersion() != 0 && !s.awaitClusterVersion(u.ctx, cluster.Version6): // before the first heartbeat, the token is the evidence
		return errTokensUnsupported
	case s.FirstAttempts.IsTenantFull(u.Tenant):
		return errcode.Errorf(errcode.Busy, "the directory has too many retry records of tenant %d", u.Tenant)
	}
	u.retry = metadata.Retry{
		Site: attempt.Token.Site, Writer: attempt.Token.Process, FirstUnixMilli: attempt.FirstUnixMilli, Supersedes: attempt.SupersedesFirstAttempt(arrivedAt),
	}
	if u.retry.Supersedes {
		s.tokenCounters.retried.Inc()
	} else {
		s.tokenCounters.suspected.Inc()
	}
	return nil
}

// startRetryCommit commits the record of a retry that has stored id, which a purge of that needle would otherwise erase if
// this process crashed before its report. After a failure the ledger reports the record.
func (u *Upload) startRetryCommit(ctx context.Context, id objectid.ID) (wait func()) {
	var commit sync.WaitGroup
	if entry := u.entry; u.retry.Writer != 0 {
		link := u.retry.NewLink(id.FormatUnsigned(), id.Checksum)
		commit.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, retryCommitTimeout)
			defer cancel()
			if u.service.Deletion.CommitLinks(ctx, []metadata.CopyLink{link}) == nil {
				entry.SetRetry(metadata.Retry{})
			}
		})
	}
	return commit.Wait
}

// setTokenAttribute follows the creation of u.entry.
func (u *Upload) setTokenAttribute(builder *needle.RecordBuilder) error {
	if u.firstAttempt != nil {
		return builder.SetAttribute(needle.AttributeFirstAttempt, u.firstAttempt.GetQuery().EncodeAttribute())
	} else if u.retry.Writer == 0 {
		return nil
	}
	u.retry.Origin = u.origin
	u.entry.SetRetry(u.retry)
	return builder.SetAttribute(needle.AttributeRetry, u.retry.EncodeAttribute())
}
