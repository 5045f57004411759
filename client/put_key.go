package client

import (
	"crypto/rand"
	"errors"
)

const (
	// codeKeyUnavailable refuses an upload whose key cannot be recorded. That attempt has stored nothing.
	codeKeyUnavailable = "idempotency_key_unavailable"
	// codeOverloaded refuses an upload before its object is proposed for its key.
	codeOverloaded = "overloaded"
	// maxRefusedKeyCount is how many of its own keys Put tries before it sends none.
	maxRefusedKeyCount = 2
)

// keyTracker follows the attempts of one Put.
type keyTracker struct {
	// mayBeRecorded is set once an attempt may have stored an object under the key.
	mayBeRecorded bool
	refusedCount  int
}

// replaceRefusedKey takes the outcome of an attempt, and reports whether it has changed the key of settings. That needs
// a key of Put's own making, under which nothing can be stored.
func (t *keyTracker) replaceRefusedKey(settings *putSettings, err error, isBodySent bool) bool {
	if status, isStatus := errors.AsType[*StatusError](err); !isStatus || status.Code != codeKeyUnavailable {
		t.mayBeRecorded = t.mayBeRecorded || isBodySent && (!isStatus || status.Code != codeOverloaded)
		return false
	} else if status.isKeyUnused {
		t.mayBeRecorded = false
	}
	if t.mayBeRecorded || settings.hasCallerKey || settings.idempotencyKey == "" {
		return false
	}
	settings.idempotencyKey = rand.Text()
	if t.refusedCount++; t.refusedCount >= maxRefusedKeyCount {
		settings.idempotencyKey = ""
	}
	return true
}
