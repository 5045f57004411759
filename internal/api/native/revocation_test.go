package native

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/testing/waittest"
)

const (
	keySecret        = auth.KeySecretPrefix + "AAAAAAAAAAAAAAAAAAAAAAAAAA"
	keyAuthorization = "Bearer " + keySecret
)

// setKeyRevoked returns once the gateway has that state of the key keySecret, which is of the default tenant.
func (f *fixture) setKeyRevoked(isRevoked bool) {
	key := metadata.Credential{AccessKey: auth.DeriveAccessKey(keySecret), Secret: keySecret, TenantName: cluster.DefaultTenantName, Name: "key", Scopes: uint8(auth.DefaultScopes)}
	if isRevoked {
		key.Secret, key.RevokedUnix = "", 1
	}
	for _, directory := range f.directories {
		directory.tenancy.Store(metadata.NewTenancySet().MergeRecords(metadata.TenancyRecords{Credentials: []metadata.Credential{key}}))
	}
	waittest.WaitUntil(f.t, "the gateway has the key's state", func() bool {
		_, _ = f.Tenants.FindTenant("absent") // an unknown tenant triggers a sync
		grant, err := f.Tenants.AuthenticateToken([]byte(keyAuthorization))
		return err == nil && isRevoked == (grant == auth.Grant{})
	})
}

func (f *fixture) signWithKey(path string) string {
	return f.sendRequest(http.MethodPost, path, nil, "Authorization", keyAuthorization).getField(f.t, "url")
}

func TestRevocationEndsSignedURLs(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.restartWithOptions(func(options *gateway.Options) { options.Config.RequireSignedURLs = true })
	f.setKeyRevoked(false)
	stored := f.uploadObject(10)
	readPath, usedPath, unusedPath := f.signWithKey(stored.path+"/signed-url"), f.signWithKey("/v1/upload-urls?max_size=2"), f.signWithKey("/v1/upload-urls?max_size=2")
	tokenPath := f.sendWithToken(http.MethodPost, stored.path+"/signed-url", nil).getField(t, "url")
	require.Equal(t, stored.content, f.sendRequest(http.MethodGet, readPath, nil).body)
	f.parseCreated(f.sendRequest(http.MethodPost, usedPath, strings.NewReader("12")), []byte("12"))

	f.setKeyRevoked(true)
	for path, method := range map[string]string{readPath: http.MethodGet, unusedPath: http.MethodPost} {
		f.sendRequest(method, path, nil).requireError(t, http.StatusForbidden, "forbidden")
		withoutSigner, _, _ := strings.Cut(path, "&signed_by=")
		f.sendRequest(method, withoutSigner, nil).requireError(t, http.StatusForbidden, "invalid_signature")
	}
	require.Equal(t, stored.content, f.sendRequest(http.MethodGet, tokenPath, nil).body)
}

func TestRevocationEndsOpenUploads(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.setKeyRevoked(false)
	beginUpload := func(path, extraLines string) *rawClient {
		return f.dialGateway().sendText("POST %s HTTP/1.1\r\nHost: test\r\n%sContent-Length: 2\r\n\r\n1", path, extraLines)
	}
	withKey, signed := beginUpload(objectsPath, "Authorization: "+keyAuthorization+"\r\n"), beginUpload(f.signWithKey("/v1/upload-urls?max_size=2"), "")
	f.setKeyRevoked(true)
	withKey.sendText("2").readResponse().requireError(t, http.StatusUnauthorized, "unauthorized")
	signed.sendText("2").readResponse().requireError(t, http.StatusForbidden, "forbidden")
	require.Zero(t, f.fakeWriter.appendCount.Load())
}

func TestRevocationEndsAnOpenDownload(t *testing.T) {
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) { config.RequireSignedURLs = true }})
	f.setKeyRevoked(false)
	stored := f.uploadObject(32 << 20) // more than the sockets hold
	client := f.dialGateway()
	require.NoError(t, client.SetReadBuffer(64<<10))
	received, err := http.ReadResponse(client.sendText("GET %s HTTP/1.1\r\nHost: test\r\nAuthorization: %s\r\n\r\n", stored.path, keyAuthorization).reader, nil)
	require.NoError(t, err)
	defer received.Body.Close()
	require.Equal(t, http.StatusOK, received.StatusCode)
	f.setKeyRevoked(true)
	_, err = io.Copy(io.Discard, received.Body)
	require.Error(t, err)
}

func TestRevocationEndsOpenTusRequests(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.setKeyRevoked(false)
	created := f.sendRequest(http.MethodPost, signedurl.UploadsPath, nil, "Authorization", keyAuthorization, headerTusResumable, tusVersion, headerUploadLength, "3")
	patch := f.beginPatch(created.header.Get("Location"), 0, 2, "").sendText("1")
	creation := f.dialGateway().sendText("POST %s HTTP/1.1\r\nHost: test\r\nAuthorization: %s\r\nTus-Resumable: %s\r\nUpload-Length: 0\r\nTransfer-Encoding: chunked\r\n\r\n",
		signedurl.UploadsPath, keyAuthorization, tusVersion)
	f.setKeyRevoked(true)
	patch.sendText("2").readResponse().requireError(t, http.StatusForbidden, "forbidden")
	creation.sendText("0\r\n\r\n").readResponse().requireError(t, http.StatusUnauthorized, "unauthorized")
	require.Zero(t, f.fakeWriter.appendCount.Load())
}

func TestRevocationEndsResumableUploads(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.setKeyRevoked(false)
	createUpload := func(path string) string {
		created := f.sendRequest(http.MethodPost, path, nil, "Authorization", keyAuthorization, headerTusResumable, tusVersion, headerUploadLength, "2")
		require.Equal(t, http.StatusCreated, created.status)
		return created.header.Get("Location")
	}
	idle, signed := createUpload(signedurl.UploadsPath), createUpload(f.signWithKey("/v1/upload-urls?max_size=2"))
	open := f.beginPatch(createUpload(signedurl.UploadsPath), 0, 2, "").sendText("1")
	f.setKeyRevoked(true)
	require.Equal(t, http.StatusForbidden, f.sendTusRequest(http.MethodHead, idle).status)
	f.sendLastPatch(idle).requireError(t, http.StatusForbidden, "forbidden")
	f.sendLastPatch(signed).requireError(t, http.StatusForbidden, "forbidden")
	open.sendText("2").readResponse().requireError(t, http.StatusForbidden, "forbidden")
	require.Equal(t, http.StatusNoContent, f.sendTusRequest(http.MethodDelete, idle).status)
}
