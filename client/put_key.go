package client

import (
	"crypto/rand"
	"errors"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/registerkey"
)

const (
	// codeKeyUnavailable refuses an upload whose key cannot be recorded. That attempt has stored nothing.
	codeKeyUnavailable = "idempotency_key_unavailable"
	// codeOverloaded refuses an upload before its object is proposed for its key.
	codeOverloaded = "overloaded"
	// maxRefusedKeyCount is how many of its own keys Put tries before it sends none.
	maxRefusedKeyCount = 2
	// maxRefusalDuration is how long a site that has lost its registers refuses unknown keys.
	maxRefusalDuration = 75 * time.Minute
)

// keyGenerator draws idempotency keys whose home is the site of the client's gateways, so that recording them does not
// cross the link. It learns that site from the last upload.
type keyGenerator struct {
	site          atomic.Pointer[cluster.Site]
	latestRefusal atomic.Pointer[keyRefusal]
}

type keyRefusal struct {
	homeSite  cluster.Site
	refusedAt time.Time
}

func getHomeSite(key string) cluster.Site {
	return registerkey.GetHomeSite(registerkey.HashIdempotencyKey([]byte(key)))
}

// recordRefusal takes the outcome of an attempt with key.
func (g *keyGenerator) recordRefusal(key string, err error) {
	if status, isStatus := errors.AsType[*StatusError](err); isStatus && status.Code == codeKeyUnavailable {
		g.latestRefusal.Store(&keyRefusal{getHomeSite(key), time.Now()})
	}
}

// avoidRefusedSite replaces an unused key whose home may still refuse it.
func (g *keyGenerator) avoidRefusedSite(key string) string {
	if refusal := g.latestRefusal.Load(); refusal != nil && time.Since(refusal.refusedAt) < maxRefusalDuration && refusal.homeSite == getHomeSite(key) {
		return registerkey.GenerateIdempotencyKey(refusal.homeSite.GetPeer())
	}
	return key
}

func (g *keyGenerator) generateKey() string {
	if site := g.site.Load(); site != nil {
		return registerkey.GenerateIdempotencyKey(*site)
	}
	return rand.Text()
}

// recordUpload takes an ID that the answering gateway has probably stored itself.
func (g *keyGenerator) recordUpload(id ID) {
	if decoded, err := id.decode(); err == nil {
		g.site.Store(new(decoded.Needle.Volume.GetIncarnation().GetSite()))
	}
}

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
	// A site that has lost its registers refuses all of its keys.
	settings.idempotencyKey = registerkey.GenerateIdempotencyKey(getHomeSite(settings.idempotencyKey).GetPeer())
	if t.refusedCount++; t.refusedCount >= maxRefusedKeyCount {
		settings.idempotencyKey = ""
	}
	return true
}
