package gateway

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestRepeatOfAFailedUploadGetsNoExpiredID(t *testing.T) {
	f := newSlotFixture(t)
	const request = "POST /v1/objects?ttl=60 HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %s\r\nContent-Length: 1\r\n\r\nx"
	f.setRegisterFault(newLostAcceptFaultFor(func(record map[int]any) bool { return record[1] != nil })) // slotRecord.ObjectID
	require.Equal(t, http.StatusServiceUnavailable, f.dialGateway().sendText(request, writeToken, localKey).readResponse().status)
	// The restart prevents the revocation.
	getLaterTime := func() time.Time { return time.Now().Add(2 * time.Minute) }
	f.restartWithOptions(func(options *Options) { options.Clock.ReadWallTime = getLaterTime })
	f.setRegisterFault(nil)
	f.confirmClock()
	response := f.dialGateway().sendText(request, writeToken, localKey).readResponse()
	require.Equal(t, http.StatusCreated, response.status)
	var created struct {
		Expires int64 `json:"expires"`
	}
	require.NoError(t, json.Unmarshal(response.body, &created))
	knownbug.ExpectFailure(t, "repeat-returns-expired-id", func(t require.TestingT) { require.Greater(t, created.Expires, getLaterTime().Unix()) })
}
