package native

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// expiringUpload is a keyed upload with a ttl of a minute.
type expiringUpload struct {
	*fixture
	// stopProposer makes the gateway of the first request unreachable.
	stopProposer func()
}

func newTextContent(text string) objects.Content {
	return objects.Content{
		Body: strings.NewReader(text), MediaType: defaultMediaType, VerifyBody: func(uint32) error { return nil }, IsAbandoned: func() bool { return false },
	}
}

func getTimeAfterTTL() time.Time { return time.Now().Add(2 * time.Minute) }

// startExpiringUpload sends the first request, which fails after it has filled the slot unless isAcknowledged.
func startExpiringUpload(t *testing.T, isAcknowledged bool) expiringUpload {
	f := newIdempotencyFixture(t)
	var reconciler atomic.Pointer[objects.UploadReconciler]
	endpoint, stop := f.network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.CheckWithdrawal, func(ctx context.Context, needle cluster.NeedleKey) (protocol.WithdrawalState, error) {
			return reconciler.Load().CheckWithdrawal(ctx, needle)
		})
	})
	f.restartWithOptions(func(options *gateway.Options) { options.Node.Endpoint = endpoint })
	reconciler.Store(f.Objects.UploadReconciler)
	_, err := rpc.Call(t.Context(), f.Client, endpoint, protocol.CheckWithdrawal, cluster.NeedleKey{}) // connects without a timeout
	require.NoError(t, err)
	u, expectedStatus := expiringUpload{f, stop}, http.StatusCreated
	if !isAcknowledged {
		expectedStatus = http.StatusServiceUnavailable
		f.setRegisterFault(newLostAcceptFault())
	}
	require.Equal(t, expectedStatus, u.sendUpload().status)
	return u
}

func (u expiringUpload) sendUpload() response {
	return u.sendWithToken(http.MethodPost, objectsPath+"?ttl=60", strings.NewReader("12"), headerIdempotencyKey, localKey)
}

// restartAfterTTL ends the first gateway's settlement, and the fault.
func (u expiringUpload) restartAfterTTL() {
	u.restartWithOptions(func(options *gateway.Options) {
		options.FS, options.Clock.ReadWallTime = vfs.NewMemory(), getTimeAfterTTL
	})
	u.setRegisterFault(nil)
}

func (u expiringUpload) isRepeatExpired() bool {
	repeat := u.sendUpload()
	require.Equal(u.t, http.StatusCreated, repeat.status)
	var created struct {
		Expires int64 `json:"expires"`
	}
	require.NoError(u.t, json.Unmarshal(repeat.body, &created))
	return created.Expires <= getTimeAfterTTL().Unix()
}

func TestRepeatOfAFailedUploadGetsNoExpiredID(t *testing.T) {
	u := startExpiringUpload(t, false)
	u.restartAfterTTL()
	require.False(t, u.isRepeatExpired())
	require.False(t, u.isAppendDeleted(0))
}

func TestLateRepeatOfAnAcknowledgedUploadIsRefused(t *testing.T) {
	u := startExpiringUpload(t, true)
	u.restartAfterTTL()
	u.sendUpload().requireError(t, http.StatusGone, "object_expired")
	u.waitForTombstones(1)
}

// The register is the same as in TestLateRepeatOfAnAcknowledgedUploadIsRefused.
func TestLateRepeatIsRefusedIfTheFirstGatewayHasStopped(t *testing.T) {
	u := startExpiringUpload(t, false)
	u.stopProposer()
	u.restartAfterTTL()
	u.sendUpload().requireError(t, http.StatusGone, "object_expired")
}

func TestRepeatRevokesAnExpiredObjectThatItsPrepareMissed(t *testing.T) {
	u := startExpiringUpload(t, false)
	u.restartAfterTTL()
	// The first attempt's value reaches the holders after the repeat's prepare.
	record := objects.IdempotencyRecord{Name: deriveIdempotencyName(objects.DeriveRegisterKey("idempotency key", []byte(localKey))), Lifetime: idempotencyLifetime, IsKey: true}
	opened, err := u.Objects.OpenRegister(t.Context(), record.Name, record.Lifetime)
	require.NoError(t, err)
	first, err := opened.ReadValue(t.Context())
	require.NoError(t, err)
	setValue := func(value []byte) {
		_, err := opened.UpdateValue(t.Context(), func([]byte, bool) ([]byte, error) { return value, nil })
		require.NoError(t, err)
	}
	setValue(objects.EncodeRecord(struct{}{}))
	proposal := u.Objects.PrepareProposal(record)
	prepared, err := proposal.ReadIdempotencyRecord()
	require.NoError(t, err)
	require.Nil(t, prepared)
	setValue(first)

	upload, err := u.Objects.AdmitUpload(t.Context(), 2, 0)
	require.NoError(t, err)
	defer upload.Close()
	content := newTextContent("12")
	content.TTL = time.Minute
	id, err := upload.FillIdempotencyRecord(proposal, content)
	require.NoError(t, err)
	require.Greater(t, int64(id.ExpiresUnix), getTimeAfterTTL().Unix())
}

func TestTusUploadNeverReportsAnExpiredObject(t *testing.T) {
	u := expiringUpload{fixture: newIdempotencyFixture(t)}
	completed, interrupted := u.createTusUpload(signedurl.UploadsPath+"?ttl=60"), u.createTusUpload(signedurl.UploadsPath+"?ttl=60")
	u.startPatch(completed, 0, "12").readResponse().requireOffset(t, 2)
	u.startPatch(interrupted, 0, "1").readResponse().requireOffset(t, 1)
	u.failMarkerAppend()
	directory := u.directories[0]
	directory.withLock(func() { directory.deleteFailure = errcode.Errorf(errcode.Invalid, "injected failure") })
	require.Equal(t, http.StatusServiceUnavailable, u.startPatch(interrupted, 1, "2").readResponse().status)
	u.restartAfterTTL()
	directory.withLock(func() { directory.deleteFailure = nil })

	require.Equal(t, http.StatusGone, u.sendTusRequest(http.MethodHead, completed).status)
	u.sendTusRequest(http.MethodHead, interrupted).requireOffset(t, 1)
	id := u.startPatch(interrupted, 1, "2").readResponse().header.Get(headerObjectID)
	u.requireContent(object{path: objectsPath + "/" + id, content: []byte("12")})
}
