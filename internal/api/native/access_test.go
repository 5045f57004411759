package native

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/protocol"
)

func requireSignedURLs(config *gateway.Config) { config.RequireSignedURLs = true }

func TestEveryObjectEndpointRefusesBadCredentials(t *testing.T) {
	f := newFixture(t, fixtureOptions{configure: requireSignedURLs})
	for _, tested := range endpoints {
		if !strings.HasPrefix(tested.path, objectsPath) {
			continue
		}
		stored := f.uploadObject(10)
		path := strings.Replace(tested.path, "{id}", stored.id.String(), 1)
		appendCount := f.fakeWriter.appendCount.Load()
		for _, authorization := range []string{"", "Bearer", "Bearer wrong", "Bearer " + writeToken + "x", "Basic " + writeToken, writeToken} {
			received := f.sendRequest(tested.method, path, nil, "Authorization", authorization)
			require.Equal(t, http.StatusUnauthorized, received.status, "%s %s with %q", tested.method, tested.path, authorization)
			require.Equal(t, "Bearer", received.header.Get("WWW-Authenticate"))
		}
		require.Equal(t, appendCount, f.fakeWriter.appendCount.Load())
		require.False(t, f.directories[0].tombstones.hasNeedle(stored.id.Needle))
		for _, token := range []string{writeToken, adminToken} {
			require.Less(t, f.sendRequest(tested.method, path, nil, "Authorization", "Bearer "+token).status, 300)
		}
	}
}

func TestSignedURLs(t *testing.T) {
	f := newFixture(t, fixtureOptions{configure: requireSignedURLs})
	stored, other := f.uploadObject(10), f.uploadObject(10)
	signed := f.sendWithToken(http.MethodPost, stored.path+"/signed-url?ttl=3600", nil).getField(t, "url")
	_, query, _ := strings.Cut(signed, "?")
	f.requireContent(object{path: signed, content: stored.content})
	f.requireContent(object{path: stored.path + ".jpg?" + query, content: stored.content})
	require.Equal(t, "private, must-revalidate, max-age=10", f.sendWithToken(http.MethodGet, stored.path, nil).header.Get("Cache-Control"))

	for _, path := range []string{other.path + "?" + query, strings.Replace(signed, "expires=", "expires=1", 1), signed + "x", stored.path + "?signature="} {
		f.sendRequest(http.MethodGet, path, nil).requireError(t, http.StatusForbidden, "invalid_signature")
	}
	f.sendRequest(http.MethodDelete, signed, nil).requireError(t, http.StatusUnauthorized, "unauthorized")
	for _, ttl := range []string{"0", "-1", "x", "", "604801"} {
		f.sendWithToken(http.MethodPost, stored.path+"/signed-url?ttl="+ttl, nil).requireError(t, http.StatusBadRequest, "invalid_ttl")
	}

	key, err := f.Routes.FindKey(stored.id.Needle.Volume)
	require.NoError(t, err)
	getExpiringIn := func(lifetime time.Duration) response {
		expires := strconv.AppendInt(nil, time.Now().Add(lifetime).Unix(), 10)
		return f.sendRequest(http.MethodGet, fmt.Sprintf("%s?expires=%s&signature=%s", stored.path, expires, signedurl.ComputeSignature(key.URLSecret[:], []byte(stored.id.String()), expires)), nil)
	}
	getExpiringIn(-time.Second).requireError(t, http.StatusForbidden, "expired_signature")
	require.Regexp(t, `^private, must-revalidate, max-age=[0-8]$`, getExpiringIn(8*time.Second).header.Get("Cache-Control"))
}

func TestCORS(t *testing.T) {
	const origin, allowOrigin = "https://app.example", "Access-Control-Allow-Origin"
	f := newFixture(t, fixtureOptions{configure: func(config *gateway.Config) { config.CORSOrigins = []string{origin} }})
	stored := f.uploadObject(10)
	preflight := f.sendRequest(http.MethodOptions, stored.path, nil, "Origin", origin)
	require.Equal(t, http.StatusNoContent, preflight.status)
	require.Equal(t, origin, preflight.header.Get(allowOrigin))
	require.Equal(t, "GET, HEAD, DELETE, OPTIONS", preflight.header.Get("Access-Control-Allow-Methods"))
	require.Equal(t, origin, f.sendRequest(http.MethodPost, objectsPath, nil, "Origin", origin).header.Get(allowOrigin), "errors are readable")

	foreign := f.getObject(stored, "Origin", "https://other.example")
	require.Empty(t, foreign.header.Get(allowOrigin))
	require.Equal(t, "Origin", foreign.header.Get("Vary"))

	closed := newFixture(t, fixtureOptions{})
	require.Empty(t, closed.getObject(closed.uploadObject(1), "Origin", origin).header.Get(allowOrigin))
}

func TestOtherMethodsAndPaths(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	refused := f.sendWithToken(http.MethodPut, objectsPath, strings.NewReader("x"))
	refused.requireError(t, http.StatusMethodNotAllowed, "method_not_allowed")
	require.Equal(t, "POST, OPTIONS", refused.header.Get("Allow"))

	for _, body := range []string{"", "x", strings.Repeat("x", maxFallbackBody)} {
		require.Equal(t, body, string(f.sendRequest(http.MethodPost, "/echo", strings.NewReader(body)).body))
	}
	f.sendRequest(http.MethodPost, "/echo", newChunkedBody(make([]byte, maxFallbackBody+1))).requireError(t, http.StatusRequestEntityTooLarge, "too_large")
}

func TestReadinessFollowsTheStore(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	f.stopGateway()
	options := f.Options
	options.Registerer, options.IsStoreReady = nil, func() bool { return false }
	f.startGateway(options)
	f.sendRequest(http.MethodGet, "/readyz", nil).requireError(t, http.StatusServiceUnavailable, "not_ready")
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/healthz", nil).status)
}

func TestTelemetryCountsRequestsAndHoldsNoSecrets(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	stored := f.uploadObject(1000)
	f.requireContent(stored)
	for _, store := range f.fakeWriter.stores {
		store.flipByte(stored.id.Needle, 100)
	}
	failed := f.sendWithToken(http.MethodGet, stored.path, nil)
	f.dialGateway().sendText("GET %s HTTP/1.1\r\nAuthorization Bearer %s\r\n\r\n", stored.path, writeToken).readResponse()

	metrics := string(f.sendRequest(http.MethodGet, "/metrics", nil).body)
	for _, line := range []string{
		`haystore_gateway_requests_total{operation="read",status="200"} 1`, `haystore_gateway_requests_total{operation="read",status="503"} 1`,
		`haystore_gateway_request_duration_seconds_count{operation="read"} 2`, `haystore_gateway_object_bytes_total{operation="upload"} 1000`,
		`haystore_gateway_object_duration_seconds_count{class="image",operation="read"} 1`, `haystore_gateway_object_duration_seconds_count{class="clip",operation="read"} 0`,
		`haystore_gateway_source_reads_total{source="holder"} 1`, `haystore_gateway_checksum_failures_total 2`,
	} {
		require.Contains(t, metrics, line+"\n")
	}
	require.Contains(t, f.logs.String(), failed.header.Get("X-Request-Id"))
	for _, secret := range []string{writeToken, stored.id.String()[17:]} {
		require.NotContains(t, metrics+f.logs.String(), secret)
	}

	var first, second protocol.HeartbeatRequest
	f.FillHeartbeat(&first)
	f.FillHeartbeat(&second)
	require.Equal(t, [3]uint32{1, 1, 1}, [3]uint32{first.Traffic.Reads, first.Traffic.Uploads, first.Traffic.Errors}, "a refused read is only an error")
	require.Positive(t, first.Traffic.ReadP99)
	require.Equal(t, protocol.TrafficReport{Interval: second.Traffic.Interval}, second.Traffic)
}

func TestConfigErrorsNameTheSetting(t *testing.T) {
	require.NoError(t, gateway.DefaultConfig().Validate())
	for key, damage := range map[string]func(*gateway.Config){
		"upload_memory":        func(c *gateway.Config) { c.UploadMemory = 1 },
		"tls_key_file":         func(c *gateway.Config) { c.TLSCertificateFile = "certificate.pem" },
		"cors_origins":         func(c *gateway.Config) { c.CORSOrigins = []string{"https://app.example/"} },
		"reader.degraded_read": func(c *gateway.Config) { c.Reader.DegradedRead = "both" },
	} {
		config := gateway.DefaultConfig()
		damage(&config)
		require.ErrorContains(t, config.Validate(), key)
	}
}

func TestURLSecretRotation(t *testing.T) {
	f := newFixture(t, fixtureOptions{configure: requireSignedURLs})
	stored := f.uploadObject(10)
	rotateAndSign := func(lines ...string) object {
		secrets, err := auth.ParseTokenFile([]byte(strings.Join(lines, "\n")))
		require.NoError(t, err)
		f.Tokens.URLSecrets.Replace(secrets)
		return object{path: f.sendWithToken(http.MethodPost, stored.path+"/signed-url", nil).getField(t, "url"), content: stored.content}
	}
	secret := auth.GenerateToken()
	previous, current := rotateAndSign(auth.DerivedURLSecret), rotateAndSign(secret, auth.DerivedURLSecret)
	f.requireContent(previous)
	rotateAndSign(secret)
	f.requireContent(current)
	f.sendRequest(http.MethodGet, previous.path, nil).requireError(t, http.StatusForbidden, "invalid_signature")
}

func TestScopedTokenPermitsOnlyItsOperations(t *testing.T) {
	f := newFixture(t, fixtureOptions{configure: requireSignedURLs})
	stored, spare := f.uploadObject(10), f.uploadObject(10)
	requests := map[auth.Scope][2]string{
		auth.ScopeUpload: {http.MethodPost, objectsPath}, auth.ScopeDelete: {http.MethodDelete, spare.path},
		auth.ScopeSign: {http.MethodPost, stored.path + "/signed-url"}, auth.ScopeRead: {http.MethodGet, stored.path},
	}
	for granted := range requests {
		f.Tokens.Replace([]auth.Token{{Secret: writeToken, Grant: auth.Grant{Name: "scoped", Scopes: granted}}}, nil)
		for required, request := range requests {
			if received := f.sendWithToken(request[0], request[1], nil); granted == required {
				require.Less(t, received.status, 300)
			} else {
				received.requireError(t, http.StatusForbidden, "forbidden")
			}
		}
	}
}
