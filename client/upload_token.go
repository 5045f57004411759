package client

import (
	"errors"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/format/uploadtoken"
)

const (
	// maxTokenAge limits the drift between the clocks, and the tokens of gateways that have restarted.
	maxTokenAge = 10 * time.Minute
	// A URL that leads to several gateways gets no token for a time that doubles from minTokenSuspension.
	minTokenSuspension, maxTokenSuspension = 10 * time.Second, time.Hour
)

// uploadToken lets the first attempt of an upload skip the register of its key, at the gateway that issued it.
type uploadToken struct {
	text       string
	receivedAt time.Time
}

// urlTokenState is that of one configured URL.
type urlTokenState struct {
	latest         uploadToken
	suspendedUntil time.Time
	suspension     time.Duration
}

// tokenCache is safe for concurrent use. Its zero value is empty.
type tokenCache struct {
	mutex  sync.Mutex
	states map[string]urlTokenState
}

func (c *tokenCache) findToken(url string) (_ uploadToken, isUsable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.states[url]
	return state.latest, state.latest.text != "" && time.Since(state.latest.receivedAt) < maxTokenAge && time.Until(state.suspendedUntil) <= 0
}

// recordToken takes "" for a response without a token. After a first attempt, that means that another process has answered.
func (c *tokenCache) recordToken(url, text string, isMisrouted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, now := c.states[url], time.Now()
	if isMisrouted && !now.Before(state.suspendedUntil) {
		if now.Sub(state.suspendedUntil) > maxTokenSuspension {
			state.suspension = 0
		}
		state.suspension = min(max(2*state.suspension, minTokenSuspension), maxTokenSuspension)
		state.suspendedUntil = now.Add(state.suspension)
	}
	if state.latest = (uploadToken{text, now}); c.states == nil {
		c.states = map[string]urlTokenState{}
	}
	c.states[url] = state
}

// tokenTracker follows the attempts of one Put, of which at most one is a first attempt with a token.
type tokenTracker struct {
	// firstAttempt is the header of the first attempt.
	firstAttempt string
	// key is that of the first attempt, for as long as that may have stored an object.
	key string
	// isFirst is set while the first attempt runs.
	isFirst bool
}

// formatAttempt returns the value of uploadtoken.AttemptHeader for the next attempt, or "". It may replace an unused key.
func (u *upload) formatAttempt(gateway gateway) string {
	t, settings := &u.tokens, &u.settings
	if t.isFirst = false; t.key != "" && t.key == settings.idempotencyKey {
		return uploadtoken.FormatRetry(t.firstAttempt)
	}
	isOwnKey := settings.idempotencyKey != "" && !settings.hasCallerKey && !settings.hasUploadURL
	// The refusal of an earlier attempt may have answered a proxy's replay, after the register took its object.
	if !isOwnKey || len(u.call.usedURLs) > 1 || !uploadtoken.IsEligible(u.source.getSize(), settings.ttl) {
		return ""
	}
	token, isUsable := u.call.client.tokens.findToken(gateway.url)
	if !isUsable {
		return ""
	}
	// Only a retry would meet the refusal, and has to keep the key. A remote home costs a first attempt nothing.
	settings.idempotencyKey = u.call.client.gateways.keys.avoidRefusedSite(settings.idempotencyKey)
	*t = tokenTracker{firstAttempt: uploadtoken.FormatFirstAttempt(token.text, time.Since(token.receivedAt)), key: settings.idempotencyKey, isFirst: true}
	return t.firstAttempt
}

// recordTokenFailure follows a failed attempt. isUnsent means that the gateway cannot have the whole body.
func (u *upload) recordTokenFailure(gateway gateway, err error, isUnsent bool) {
	if !u.tokens.isFirst {
		return
	}
	if isUnsent {
		u.tokens.key = ""
	} else { // no refusal proves otherwise, because it may answer a proxy's replay
		u.keys.mayBeRecorded = true
	}
	status, isStatus := errors.AsType[*StatusError](err)
	if isOverloaded := isStatus && status.Code == codeOverloaded; !isOverloaded && isRetryable(err) && !errors.Is(err, errOverdue) { // the process may have ended
		u.call.client.tokens.recordToken(gateway.url, "", false)
	}
}
