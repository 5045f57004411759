package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListingCheckReportsOmittedAndDeletedObjects(t *testing.T) {
	objects := map[string]*objectState{"live": {}, "uncertain": {deleteStart: 1}, "deleted": {deleteStart: 1, deleteAck: 2}}
	unknownIDs, err := findUnacknowledged([]listedObject{{id: "live"}, {id: "unknown"}}, objects)
	require.NoError(t, err)
	require.Equal(t, []string{"unknown"}, unknownIDs)
	_, err = findUnacknowledged([]listedObject{{id: "uncertain"}}, objects)
	require.ErrorContains(t, err, "is not listed")
	_, err = findUnacknowledged([]listedObject{{id: "live"}, {id: "deleted"}}, objects)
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

func TestOnlyTheIDsListedBeforeTheLoadAreTrialUploads(t *testing.T) {
	const before = "id,size,uploaded_at\ntrial,18,2027-01-06T12:00:00Z\n"
	trialUploads, err := parseListing([]byte(before))
	require.NoError(t, err)
	listed, err := parseListing([]byte(before + "same-second,18,2027-01-06T12:00:00Z\nno-time,18,1970-01-01T00:00:00Z\n"))
	require.NoError(t, err)
	require.Equal(t, listed[1:], newChecker(io.Discard).findUnexplainedOrphans(listed, trialUploads))
}

func TestMalformedListingIsAnError(t *testing.T) {
	for _, output := range []string{
		"", "id,size\norphan,18\n", "id,size,uploaded_at\norphan,18,yesterday\n", "id,size,uploaded_at\norphan,large,2027-01-06T12:00:00Z\n",
	} {
		_, err := parseListing([]byte(output))
		require.Error(t, err, output)
	}
}
