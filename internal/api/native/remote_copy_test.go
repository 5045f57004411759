package native

import (
	"encoding/hex"
	"net/http"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
)

// The fixture's stores hold the registers of both sites, so the test keeps the remote copy through their rollback.
func TestKeyThatAHolderHasMissedSurvivesTwoOldLogs(t *testing.T) {
	f := newIdempotencyFixture(t)
	key := objects.DeriveRegisterKey("idempotency key", []byte(localKey))
	remote := protocol.RegisterEntry{Key: objects.DeriveRegisterKey("remote copy", key[:])}
	f.stores[0].registerFault.Store(new(registerFault(failAllCalls)))
	first := f.uploadWithKey()
	var err error
	remote.State, err = f.stores[1].serveRegister(t.Context(), protocol.RegisterRequest{Key: remote.Key, Epoch: 1})
	require.NoError(t, err)
	f.resetRegisters()
	for _, store := range f.stores[:3] {
		_, err = store.registers.Load().ServeTransfer(t.Context(), protocol.RegisterTransfer{Epoch: 1, Entries: []protocol.RegisterEntry{remote}})
		require.NoError(t, err)
	}
	f.setRegisterFault(nil)
	f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("34"), headerIdempotencyKey, localKey).requireError(t, http.StatusUnprocessableEntity, "idempotency_key_reused")
	require.Equal(t, first.id, f.uploadWithKey().id)
}

func TestTusCreationAfterARestartReadsNoRemoteCopyOfItsOwnRecord(t *testing.T) {
	f := newIdempotencyFixture(t)
	var readKeys sync.Map
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		if request.Ballot == 0 {
			readKeys.Store(request.Key, true)
		}
		return serve()
	})
	isRemoteCopyRead := func(purpose string, text []byte) bool {
		key := objects.DeriveRegisterKey(purpose, text)
		_, isRead := readKeys.Load(objects.DeriveRegisterKey("remote copy", key[:]))
		return isRead
	}
	name, err := hex.DecodeString(path.Base(f.createTusUpload(signedurl.UploadsPath))[1:])
	require.NoError(t, err)
	require.False(t, isRemoteCopyRead("resumable", name))
	require.False(t, isRemoteCopyRead("resumable state", name))

	signed := signedurl.Upload{MaxSize: 2, ExpiresUnix: time.Now().Unix() + 600, Nonce: "earlier-nonce"}
	f.createTusUpload(signed.SignPath(f.listUploadSecrets(metadata.Tenant{})[0]))
	require.True(t, isRemoteCopyRead("upload URL", signed.GetSignedText()), "a signed path may have been used before the restart")
}
