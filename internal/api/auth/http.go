package auth

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
)

const (
	// RequestIDHeader is in every response.
	RequestIDHeader    = "X-Request-Id"
	maxRequestIDLength = 128
	// ReadFailureMessage is the message of a 503 that Tokens.HasReadFailure causes.
	ReadFailureMessage = "the node cannot read its token or secret files"
)

// IsValidRequestID reports whether a caller's request ID may be returned and logged.
func IsValidRequestID(id []byte) bool {
	return len(id) > 0 && len(id) <= maxRequestIDLength && !bytes.ContainsFunc(id, func(r rune) bool { return r < ' ' || r > '~' })
}

// AssignRequestID puts the caller's ID, or else a random one, in the responses of next.
func AssignRequestID(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := r.Header.Get(RequestIDHeader)
		if !IsValidRequestID([]byte(id)) {
			id = fmt.Sprintf("%016x", rand.Uint64())
		}
		w.Header().Set(RequestIDHeader, id)
		next.ServeHTTP(w, r)
	})
}

// RequireAdmin passes on only requests that carry an admin token.
func (t *Tokens) RequireAdmin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch grant := t.GetGrant([]byte(r.Header.Get("Authorization"))); {
		case grant.Permits(ScopeAdmin):
			next.ServeHTTP(w, r)
		case grant != Grant{}:
			WriteError(w, http.StatusForbidden, "forbidden", "this endpoint needs an admin token")
		case t.HasReadFailure.Load():
			WriteError(w, http.StatusServiceUnavailable, "unavailable", ReadFailureMessage)
		default:
			w.Header().Set("WWW-Authenticate", "Bearer")
			WriteError(w, http.StatusUnauthorized, "unauthorized", "bearer token is missing or unknown")
		}
	})
}

// WriteError sends the API's JSON error from a net/http handler.
func WriteError(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": code, "message": message, "request_id": w.Header().Get(RequestIDHeader)}) // the client may be gone
}
