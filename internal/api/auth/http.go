package auth

import (
	"encoding/json"
	"net/http"
)

// RequireAdmin passes on only requests that carry an admin token.
func (t *Tokens) RequireAdmin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch grant := t.GetGrant([]byte(r.Header.Get("Authorization"))); {
		case grant.Permits(ScopeAdmin):
			next.ServeHTTP(w, r)
		case grant != Grant{}:
			WriteError(w, http.StatusForbidden, "forbidden", "this endpoint needs an admin token")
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
	_ = json.NewEncoder(w).Encode(map[string]string{"code": code, "message": message}) // the client may be gone
}
