package native

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// newTokenFixture returns a token of the gateway, and counts the calls of registers. The directory commits no retry record.
func newTokenFixture(t *testing.T) (f *fixture, token string, registerCallCount *atomic.Int64) {
	f, registerCallCount = newIdempotencyFixture(t), &atomic.Int64{}
	f.Objects.RecordClusterVersion(cluster.Version6)
	f.setDirectoryFailing(true)
	f.setRegisterFault(func(_ protocol.RegisterRequest, serve func() error) error {
		registerCallCount.Add(1)
		return serve()
	})
	return f, f.Objects.IssueUploadToken(cluster.DefaultTenant), registerCallCount
}

func (f *fixture) sendAttempt(attempt string) response {
	return f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("12"), headerIdempotencyKey, localKey, uploadtoken.AttemptHeader, attempt)
}

func (f *fixture) listUnreportedRetries() []metadata.CopyLink {
	unreported, err := f.Objects.Ledger.ListUnreportedNeedles(f.t.Context(), protocol.Empty{})
	require.NoError(f.t, err)
	return unreported.Retries
}

func TestFirstAttemptCallsNoRegisterAndEachRepeatGetsItsID(t *testing.T) {
	f, token, registerCallCount := newTokenFixture(t)
	attempt := uploadtoken.FormatFirstAttempt(token, 0)
	first := f.sendAttempt(attempt)
	accepted := f.parseCreated(first, []byte("12"))
	require.NotEmpty(t, first.header.Get(uploadtoken.TokenHeader))
	require.Zero(t, registerCallCount.Load())

	f.setDirectoryFailing(false)
	for _, headers := range [][]string{{"Content-Type", "image/png"}, {"Content-Disposition", "inline"}} {
		headers = append(headers, headerIdempotencyKey, localKey, uploadtoken.AttemptHeader, uploadtoken.FormatRetry(attempt))
		require.Equal(t, http.StatusUnprocessableEntity, f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("12"), headers...).status)
	}
	for _, repeat := range []response{f.sendAttempt(uploadtoken.FormatRetry(attempt)), f.sendAttempt(attempt), f.sendWithKey()} {
		require.Equal(t, accepted.id, f.parseCreated(repeat, []byte("12")).id)
	}
	for index := 1; index <= 5; index++ {
		waittest.WaitUntil(t, "the repeat's needle is discarded", func() bool { return f.isAppendDeleted(index) })
	}
	require.False(t, f.isAppendDeleted(0))
	require.Zero(t, f.getMetric("haystore_gateway_retry_records_total", ""))
}

func TestRetryBeforeItsFirstAttemptNeedsNoRecord(t *testing.T) {
	f, token, _ := newTokenFixture(t)
	attempt := uploadtoken.FormatFirstAttempt(token, 0)
	retry := f.parseCreated(f.sendAttempt(uploadtoken.FormatRetry(attempt)), []byte("12"))
	require.Empty(t, f.listUnreportedRetries())
	f.setDirectoryFailing(false)
	require.Equal(t, retry.id, f.parseCreated(f.sendAttempt(attempt), []byte("12")).id)
}

func TestRetryHasARecordIfItsKeyHasAnotherObjectThanTheFirstAttempt(t *testing.T) {
	f, token, _ := newTokenFixture(t)
	attempt := uploadtoken.FormatFirstAttempt(token, 0)
	first, keyed := f.parseCreated(f.sendAttempt(attempt), []byte("12")), f.uploadWithKey()
	require.NotEqual(t, first.id, keyed.id)
	f.setDirectoryFailing(false)
	require.Equal(t, keyed.id, f.parseCreated(f.sendAttempt(uploadtoken.FormatRetry(attempt)), []byte("12")).id)
	require.Equal(t, 1, f.getMetric("haystore_gateway_retry_records_total", ""))
}

func TestMisroutedFirstAttemptUsesTheRegisterAndGetsNoToken(t *testing.T) {
	f, _, _ := newTokenFixture(t)
	other := uploadtoken.Token{Process: f.Node.Process + 1, IssuedUnixMilli: time.Now().UnixMilli()}
	misrouted := f.sendAttempt(uploadtoken.FormatFirstAttempt(other.String(), 0))
	require.Empty(t, misrouted.header.Get(uploadtoken.TokenHeader))
	created := f.parseCreated(misrouted, []byte("12"))
	require.Equal(t, created.id, f.uploadWithKey().id)
	record := metadata.Retry{Key: f.readAppend(0).Origin.Key, Writer: other.Process, FirstUnixMilli: other.IssuedUnixMilli}
	require.Equal(t, []metadata.CopyLink{record.NewLink(created.id.FormatUnsigned(), created.id.Checksum)}, f.listUnreportedRetries())
	require.False(t, f.isUnacknowledged(0))
}

func TestFirstAttemptThatIsEvictedDuringItsBodyUsesTheRegister(t *testing.T) {
	f, token, _ := newTokenFixture(t)
	attempt := uploadtoken.FormatFirstAttempt(token, 0)
	client := f.dialGateway().sendUpload(fmt.Sprintf("Content-Length: 2\r\n%s: %s\r\n%s: %s", headerIdempotencyKey, localKey, uploadtoken.AttemptHeader, attempt), "1")
	waittest.WaitUntil(t, "the attempt is in the table", func() bool { return f.getMetric("haystore_gateway_token_uploads_total", "first") == 1 })
	other, err := uploadtoken.ParseAttempt(attempt)
	require.NoError(t, err)
	for index := range uint16(math.MaxUint16) {
		f.Objects.FirstAttempts.BeginAttempt(protocol.RegisterKey{byte(index), byte(index >> 8)}, other)
	}
	require.NotNil(t, f.Objects.FirstAttempts.BeginAttempt(protocol.RegisterKey{0, 0, 1}, other))

	created := f.parseCreated(client.sendText("2").readResponse(), []byte("12"))
	require.EqualValues(t, 1, f.fakeWriter.appendCount.Load())
	require.Len(t, f.listUnreportedRetries(), 1)
	require.Equal(t, created.id, f.uploadWithKey().id)
}

func TestFullTenantGetsNoTokenAndAddsNoRecord(t *testing.T) {
	f, token, _ := newTokenFixture(t)
	f.Objects.FirstAttempts.RecordHeartbeat([]cluster.TenantID{cluster.DefaultTenant})
	require.Equal(t, http.StatusServiceUnavailable, f.sendAttempt(uploadtoken.FormatRetry(uploadtoken.FormatFirstAttempt(token, 0))).status)
	keyed := f.sendWithKey()
	require.Equal(t, http.StatusCreated, keyed.status)
	require.Empty(t, keyed.header.Get(uploadtoken.TokenHeader))
	require.Empty(t, f.listUnreportedRetries())
}

func TestInvalidAttemptIsRefused(t *testing.T) {
	f, token, _ := newTokenFixture(t)
	withoutKey := f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("12"), uploadtoken.AttemptHeader, uploadtoken.FormatFirstAttempt(token, 0))
	for _, refused := range []response{withoutKey, f.sendAttempt("1")} {
		require.Equal(t, http.StatusBadRequest, refused.status)
		require.Contains(t, string(refused.body), "invalid_attempt")
	}
	require.Zero(t, f.fakeWriter.appendCount.Load())
}

func TestEligibleUploadIsOneNeedleThatOutlastsItsKey(t *testing.T) {
	require.EqualValues(t, manifest.PartSize, uploadtoken.MaxObjectSize)
	require.Equal(t, register.KeyLifetime, uploadtoken.MinTTL)
}
