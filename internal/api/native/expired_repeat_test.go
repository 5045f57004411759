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

func TestRepeatOfAnAcknowledgedUploadGetsTheExpiredID(t *testing.T) {
	u := startExpiringUpload(t, true)
	u.restartAfterTTL()
	require.True(t, u.isRepeatExpired())
}

// The register is the same as in TestRepeatOfAnAcknowledgedUploadGetsTheExpiredID.
func TestRepeatGetsTheExpiredIDOfAStoppedGateway(t *testing.T) {
	u := startExpiringUpload(t, false)
	u.stopProposer()
	u.restartAfterTTL()
	require.True(t, u.isRepeatExpired())
}
