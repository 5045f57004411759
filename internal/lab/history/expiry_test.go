package history

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckerFindsEarlyLateAndMissingExpiry(t *testing.T) {
	served, notFound := Reply{Status: http.StatusNotModified, CacheControl: "max-age=10"}, Reply{Status: http.StatusNotFound}
	for _, test := range []struct {
		expiresUnix, readUnix int64
		reply                 Reply
		expected              []Promise
	}{
		{1100, 1090, served, nil},
		{1100, 1100, notFound, nil},
		{1100, 1099, notFound, []Promise{ReadCorrectness}},
		{1100, 1099, served, []Promise{DeleteFinality}},
		{0, 1099, served, []Promise{Protocol}},
	} {
		uploadedAt, readAt := time.Unix(1000, 0), time.Unix(test.readUnix, 0)
		var found []Promise
		for _, violation := range Check([]Event{
			{Kind: Upload, ID: "id", Start: uploadedAt, End: uploadedAt, Content: Content{TTLSeconds: 100}, ExpiresUnix: test.expiresUnix},
			{Kind: Get, ID: "id", Start: readAt, End: readAt, IsConditional: true, Reply: test.reply},
		}, 0) {
			found = append(found, violation.Promise)
		}
		require.Equal(t, test.expected, found, "%+v", test)
	}
}

func TestCheckerPermitsTheRefusalOfAnUploadOnlyAfterItsTTL(t *testing.T) {
	const expiredMessage = `{"code":"invalid_ttl","message":"the object expired before its upload ended"}`
	for _, test := range []struct {
		endSeconds     float64
		ttlSeconds     int64
		message        string
		violationCount int
	}{
		{5, 5, expiredMessage, 0},
		{4.9, 5, expiredMessage, 1},
		{5, 0, expiredMessage, 1},
		{5, 5, `{"code":"invalid_ttl","message":"ttl must be one number of seconds"}`, 1},
	} {
		upload := newEvent(Upload, 0, test.endSeconds, Reply{Status: http.StatusBadRequest, Message: test.message})
		upload.ID, upload.Content.TTLSeconds = "", test.ttlSeconds
		require.Len(t, Check([]Event{upload}, 0), test.violationCount, "%+v", test)
	}
}

func TestCheckerJudgesAKeyedAttemptAfterTheExpiryOfTheFirst(t *testing.T) {
	const ttlSeconds = 100
	gone, created := Reply{Status: http.StatusGone}, Reply{Status: http.StatusCreated}
	for _, test := range []struct {
		key            string
		startSeconds   float64
		reply          Reply
		violationCount int
	}{
		{"key", 99, created, 0},
		{"key", 106, created, 1},
		{"key", 100, gone, 0},
		{"key", 99, gone, 1},
		{"", 100, gone, 1},
	} {
		first, second := newEvent(Upload, 0, 1, refusal), newEvent(Upload, test.startSeconds, test.startSeconds, test.reply)
		for _, attempt := range []*Event{&first, &second} {
			attempt.ID, attempt.IdempotencyKey, attempt.Content.TTLSeconds = "", test.key, ttlSeconds
		}
		if test.reply == created {
			second.ID, second.ExpiresUnix, second.Reply = testID, origin.Unix()+ttlSeconds, Reply{}
		}
		require.Len(t, Check([]Event{first, second}, 0), test.violationCount, "%+v", test)
	}
}
