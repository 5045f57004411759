package client

import (
	"errors"
	"net/http"
	"sync"

	"github.com/mipic/haystore/internal/format/uploadtoken"
)

// tokenPools is safe for concurrent use. Its zero value is empty.
type tokenPools struct{ poolsByURL sync.Map }

func (p *tokenPools) getPool(url string) *uploadtoken.Pool {
	pool, isFound := p.poolsByURL.Load(url)
	if !isFound {
		pool, _ = p.poolsByURL.LoadOrStore(url, &uploadtoken.Pool{})
	}
	return pool.(*uploadtoken.Pool)
}

// tokenTracker follows the attempts of one Put, of which only the first has a slot, and may skip the register with its token.
type tokenTracker struct {
	// pool is set while that attempt runs.
	pool *uploadtoken.Pool
	slot uploadtoken.Slot
	// firstAttempt is its uploadtoken.AttemptHeader, and key its key for as long as it may have stored an object without the register.
	firstAttempt, key string
}

// setTokenHeaders prepares the next attempt. It may replace an unused key.
func (u *upload) setTokenHeaders(header http.Header, gateway gateway) {
	t, settings := &u.tokens, &u.settings
	if t.key != "" && t.key == settings.idempotencyKey {
		header.Set(uploadtoken.AttemptHeader, uploadtoken.FormatRetry(t.firstAttempt))
		return
	}
	isOwnKey := settings.idempotencyKey != "" && !settings.hasCallerKey && !settings.hasUploadURL
	// The refusal of an earlier attempt may have answered a proxy's replay, after the register took its object.
	if !isOwnKey || len(u.call.usedURLs) > 1 || !uploadtoken.IsEligible(u.source.getSize(), settings.ttl) {
		return
	}
	t.pool = u.call.client.tokens.getPool(gateway.url)
	if t.slot = t.pool.TakeSlot(); t.slot.Affinity != "" {
		header.Set(uploadtoken.AffinityHeader, t.slot.Affinity)
	}
	if t.firstAttempt = t.slot.FormatFirstAttempt(); t.firstAttempt != "" {
		// Only a retry would meet the refusal, and has to keep the key. A remote home costs a first attempt nothing.
		settings.idempotencyKey = u.call.client.gateways.keys.avoidRefusedSite(settings.idempotencyKey)
		t.key = settings.idempotencyKey
		header.Set(uploadtoken.AttemptHeader, t.firstAttempt)
	}
}

// recordToken takes that of a 201, or "".
func (t *tokenTracker) recordToken(token string) {
	if t.pool != nil {
		t.pool.RecordResponse(t.slot, token)
		t.pool = nil
	}
}

// recordTokenFailure follows a failed attempt. isUnsent means that the gateway cannot have the whole body.
func (u *upload) recordTokenFailure(err error, isUnsent bool) {
	t, pool := &u.tokens, u.tokens.pool
	if t.pool = nil; pool == nil || t.key == "" {
		return
	}
	if isUnsent {
		t.key = ""
	} else { // no refusal proves otherwise, because it may answer a proxy's replay
		u.keys.mayBeRecorded = true
	}
	switch status, isStatus := errors.AsType[*StatusError](err); {
	case errors.Is(err, errOverdue): // a new slot may lead to a faster gateway
	case isStatus && (status.Code == codeOverloaded || status.Code == codeLinkDown), !isRetryable(err):
		pool.ReturnSlot(t.slot)
	default:
		pool.DropSlots()
	}
}
