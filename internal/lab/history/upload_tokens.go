package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	maxRetryCount = 3
	// maxRetryDelay lets a gateway settle the first attempt and crash, so that only a search finds that.
	maxRetryDelay = 12 * time.Second
)

// uploadToken is the latest one from a gateway.
type uploadToken struct {
	text       string
	receivedAt time.Time
}

// IsFirstAttempt reports whether an upload may have skipped the register of its idempotency key.
func (e Event) IsFirstAttempt() bool {
	return e.Attempt != "" && !strings.Contains(e.Attempt, "retry")
}

// tokenUpload sends the attempts of one upload with an upload token.
type tokenUpload struct {
	*loadRun
	random   *rand.Rand
	token    uploadToken
	first    Event
	accepted []Event
}

// uploadWithToken retries a failed first attempt. It also ignores responses, replays first attempts as a proxy might, and
// retries accepted ones as a client does that resumes from a snapshot. A fault can give it two IDs, which must both stay.
func (r *loadRun) uploadWithToken(random *rand.Rand, url string, content Content) []Event {
	r.mutex.Lock()
	u := &tokenUpload{loadRun: r, random: random, token: r.tokens[url]}
	r.mutex.Unlock()
	u.first = Event{Kind: Upload, URL: url, Content: content, IdempotencyKey: fmt.Sprint(content.Seed)}
	if u.token.text == "" {
		u.sendAttempt(u.first)
		return u.accepted
	}
	u.first.Attempt = fmt.Sprintf("token=%s, first=%d", u.token.text, time.Since(u.token.receivedAt).Milliseconds())
	first, scenario := u.first, random.IntN(10)
	if scenario < 5 {
		first.Kind = Ignored
	}
	switch {
	case !u.sendAttempt(first):
		if scenario < 2 {
			sleepUntilDone(r.done, maxRetryDelay)
		}
		u.sendRetries()
	case scenario == 5:
		u.first.URL = u.pickURL()
		u.sendAttempt(u.first)
	case scenario == 6:
		sleepUntilDone(r.done, maxRetryDelay>>random.IntN(8))
		u.sendRetries()
	}
	return u.accepted
}

func (u *tokenUpload) pickURL() string { return pickElement(u.random, pickElement(u.random, u.Sites)) }

func (u *tokenUpload) sendRetries() {
	for range maxRetryCount {
		retry := u.first
		retry.URL = u.pickURL()
		retry.Attempt += ", retry"
		if u.sendAttempt(retry) {
			return
		}
	}
}

// sendAttempt reports whether the client has accepted an ID.
func (u *tokenUpload) sendAttempt(attempt Event) bool {
	attempt = u.client.sendUpload(attempt)
	if attempt.Reply.UploadToken != "" || attempt.IsFirstAttempt() {
		u.mutex.Lock()
		u.tokens[attempt.URL] = uploadToken{attempt.Reply.UploadToken, attempt.End}
		u.mutex.Unlock()
	}
	isAccepted := attempt.IsAcknowledged()
	if slices.ContainsFunc(u.accepted, func(earlier Event) bool { return earlier.ID == attempt.ID }) {
		attempt.Kind, attempt.FirstID = Repeat, attempt.ID
	} else if isAccepted {
		u.accepted = append(u.accepted, attempt)
	}
	u.client.Recorder.Record(attempt)
	return isAccepted
}

// countRegisteredIDs returns the least number of IDs that the register of a group has chosen by the end of upload. One
// first attempt may have skipped it.
func (c *checker) countRegisteredIDs(upload Event) int {
	// needsRegister has the IDs, and whether a request other than a first attempt has got them.
	needsRegister := map[string]bool{}
	for _, other := range c.groups[upload.getGroupName()] {
		if other.ID != "" && !other.End.After(upload.End) {
			needsRegister[other.ID] = needsRegister[other.ID] || !other.IsFirstAttempt()
		}
	}
	for _, isRegistered := range needsRegister {
		if !isRegistered {
			return len(needsRegister) - 1
		}
	}
	return len(needsRegister)
}
