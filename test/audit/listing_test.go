package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListingCheckReportsOmittedAndDeletedObjects(t *testing.T) {
	objects := map[string]*objectState{"live": {}, "uncertain": {deleteStart: 1}, "deleted": {deleteStart: 1, deleteAck: 2}}
	unknownIDs, err := findUnacknowledged([]string{"live", "unknown"}, objects)
	require.NoError(t, err)
	require.Equal(t, []string{"unknown"}, unknownIDs)
	_, err = findUnacknowledged([]string{"uncertain"}, objects)
	require.ErrorContains(t, err, "is not listed")
	_, err = findUnacknowledged([]string{"live", "deleted"}, objects)
	require.ErrorContains(t, err, "deleted object")
}

func TestOrphanNeedsALostAnswerOrALossAtItsGateway(t *testing.T) {
	isExplained := func(events ...event) bool {
		checker := newChecker(io.Discard)
		for _, e := range events {
			checker.checkEvent(e)
		}
		return checker.isOrphanExplained(testContent.Size, 10*second)
	}
	upload := buildRequest(kindUpload, 10.5, 201)
	loseAnswer := func(e *event) { e.Error = "reset" }
	require.True(t, isExplained(buildRequest(kindUpload, 10.5, 0, loseAnswer)))
	require.True(t, isExplained(upload, buildRequest(kindCrash, 11, 0)))
	require.True(t, isExplained(upload, buildRequest(kindDataLoss, 60, 0)))
	require.False(t, isExplained(upload))
	require.False(t, isExplained(buildRequest(kindUpload, 10.5, 503)))
	require.False(t, isExplained(buildRequest(kindUpload, 12, 0, loseAnswer)))
	require.False(t, isExplained(upload, buildRequest(kindCrash, 13, 0)))
	require.False(t, isExplained(upload, buildRequest(kindDataLoss, 200, 0)))
	require.False(t, isExplained(upload, buildRequest(kindCrash, 11, 0, func(e *event) { e.Gateway = "b" })))
}
