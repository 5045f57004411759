package bench

import (
	"sync"
	"time"

	"github.com/mipic/haystore/internal/format/uploadtoken"
)

// tokenSuspension follows a first attempt that another process than the token's issuer has answered.
const tokenSuspension = 10 * time.Second

// serverToken is the latest upload token of one Server. It is safe for concurrent use.
type serverToken struct {
	mutex                      sync.Mutex
	text                       string
	receivedAt, suspendedUntil time.Time
}

// formatHeaderLine returns "" without a usable token.
func (t *serverToken) formatHeaderLine() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.text == "" || time.Until(t.suspendedUntil) > 0 {
		return ""
	}
	return uploadtoken.AttemptHeader + ": " + uploadtoken.FormatFirstAttempt(t.text, time.Since(t.receivedAt)) + "\r\n"
}

func (t *serverToken) recordResponse(text []byte, wasSent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.text, t.receivedAt = string(text), time.Now(); wasSent && t.text == "" {
		t.suspendedUntil = t.receivedAt.Add(tokenSuspension)
	}
}
