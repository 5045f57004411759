package harness

import (
	"crypto/rand"
	"net/http"
	"strings"

	"github.com/stretchr/testify/require"
)

// RequireUnchangedOrRefused checks each register once at the gateway with url, and returns how many gave 503.
func (s *RegisterSet) RequireUnchangedOrRefused(url string) (refusedCount int) {
	requireHeader := func(status int, header http.Header, name, expected string) {
		if status == http.StatusServiceUnavailable {
			refusedCount++
		} else {
			require.Equal(s.cluster.T, expected, header.Get(name), "status %d", status)
		}
	}
	for slot, expected := range s.locations {
		status, header := s.sendAttempt(http.MethodPost, url+slot[0], "content", "Idempotency-Key", slot[1])
		requireHeader(status, header, "Location", expected)
	}
	for _, upload := range s.uploads {
		status, header := s.sendAttempt(http.MethodHead, url+upload, "", "Tus-Resumable", "1.0.0")
		requireHeader(status, header, "Upload-Offset", "5")
	}
	return refusedCount
}

// AddSignedPath uploads to path at the gateway with url, and adds it to the set.
func (s *RegisterSet) AddSignedPath(url, path string) {
	slot := [2]string{strings.TrimSpace(path), "unused"}
	s.locations[slot] = s.postObject(url, slot)
}

// CountRefusedKeys uploads with count new keys, and returns how many got 503.
func (s *RegisterSet) CountRefusedKeys(url string, count int) (refusedCount int) {
	for range count {
		if status, _ := s.sendAttempt(http.MethodPost, url+"/v1/objects", "content", "Idempotency-Key", rand.Text()); status == http.StatusServiceUnavailable {
			refusedCount++
		}
	}
	return refusedCount
}
