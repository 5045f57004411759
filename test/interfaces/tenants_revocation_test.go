package interfaces

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/test/harness"
)

// beginS3Request returns once the gateway has authenticated the request. finish sends the body, and returns the status.
func (f *tenantFixture) beginS3Request(key admin.KeyChange, method, path, body string) (finish func() int) {
	signer := s3Fixture{t: f.t, key: aws.Credentials{AccessKeyID: key.AccessKey, SecretAccessKey: key.Secret}}
	var conn net.Conn
	var responses *bufio.Reader
	readStatus := func() int {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(f.t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	harness.WaitUntil(f.t, "the gateway asks for the body", func() error {
		request := signer.signRequest(signer.newRequest(method, f.url+path, body, "Expect", "100-continue"), time.Now())
		head, err := httputil.DumpRequestOut(request, false)
		require.NoError(f.t, err)
		dialed, err := new(net.Dialer).DialContext(f.t.Context(), "tcp", strings.TrimPrefix(f.url, "http://"))
		require.NoError(f.t, err)
		f.t.Cleanup(func() { _ = dialed.Close() })
		conn, responses = dialed, bufio.NewReader(dialed)
		_, err = conn.Write(head)
		require.NoError(f.t, err)
		if status := readStatus(); status != http.StatusContinue {
			return fmt.Errorf("status %d", status)
		}
		return nil
	})
	return func() int {
		_, err := io.WriteString(conn, body)
		require.NoError(f.t, err)
		return readStatus()
	}
}

// checkRevocationEndsOpenS3Requests needs the public object of checkBucketsAreConfined.
func checkRevocationEndsOpenS3Requests(t *testing.T, f *tenantFixture) {
	leaked := runAdminJSON[admin.KeyChange](f, "key", "create", "feed")
	finishDelete := f.beginS3Request(leaked, http.MethodPost, "/feed?delete=", "<Delete><Object><Key>key</Key></Object></Delete>")
	finishPut := f.beginS3Request(leaked, http.MethodPut, "/feed/key", "replaced")
	f.GetShell().RunCommand("admin", "key", "revoke", leaked.AccessKey)
	harness.WaitUntil(t, "the gateway refuses the key", func() error {
		f.sendRequest(auth.GenerateKeySecret(), http.MethodGet, "/v1/deletes", "") // an unknown key triggers a sync
		if status := f.sendRequest(leaked.Secret, http.MethodGet, "/v1/deletes", "").status; status != http.StatusUnauthorized {
			return fmt.Errorf("status %d", status)
		}
		return nil
	})
	require.Equal(t, http.StatusForbidden, finishDelete())
	require.Equal(t, http.StatusForbidden, finishPut())
	require.Equal(t, "feed", f.requireStatus(http.StatusOK, "", http.MethodGet, "/feed/key", "").body)
}
