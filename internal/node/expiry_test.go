package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestCertificateIsAWarningBeforeItsExpiryAndAProblemAfterIt(t *testing.T) {
	expiry := time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC)
	for dayOffset, expected := range map[int]protocol.HeartbeatRequest{
		-30: {},
		-1:  {Warnings: []protocol.Warning{{Text: "file expires at 2030-01-31T00:00:00Z"}}},
		1:   {Problem: "file expired at 2030-01-31T00:00:00Z"},
	} {
		var request protocol.HeartbeatRequest
		reportExpiry(&request, "file", expiry, expiry.AddDate(0, 0, dayOffset))
		require.Equal(t, expected, request)
	}
}
