package interfaces

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/test/harness"
)

// tenantFixture has the private tenant "chat" and the public tenant "feed".
type tenantFixture struct {
	*harness.Cluster
	t          *testing.T
	url        string
	chat, feed admin.KeyChange
}

type tenantResponse struct {
	status int
	header http.Header
	body   string
	// These are from a JSON body.
	ID, URL, Code string
}

var clientWithoutRedirects = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func runAdminJSON[Result any](f *tenantFixture, arguments ...string) (result Result) {
	output := f.GetShell().RunCommand(append(append([]string{"admin"}, arguments...), "--json")...)
	require.NoError(f.t, json.NewDecoder(strings.NewReader(output)).Decode(&result), output)
	return result
}

// sendRequest repeats a request until its answer is not retryable. fields alternates names and values.
func (f *tenantFixture) sendRequest(token, method, path, body string, fields ...string) (result tenantResponse) {
	f.t.Helper()
	harness.WaitUntil(f.t, method+" "+path+" has a final answer", func() error {
		request, err := http.NewRequestWithContext(f.t.Context(), method, f.url+path, strings.NewReader(body))
		require.NoError(f.t, err)
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		for index := 0; index < len(fields); index += 2 {
			request.Header.Set(fields[index], fields[index+1])
		}
		response, err := clientWithoutRedirects.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests {
			return cmp.Or(err, fmt.Errorf("%s: %s", response.Status, content))
		}
		result = tenantResponse{status: response.StatusCode, header: response.Header, body: string(content)}
		_ = json.Unmarshal(content, &result) // an object is not JSON
		return nil
	})
	return result
}

func (f *tenantFixture) requireStatus(status int, token, method, path, body string, fields ...string) tenantResponse {
	f.t.Helper()
	response := f.sendRequest(token, method, path, body, fields...)
	require.Equal(f.t, status, response.status, "%s %s: %.200s", method, path, response.body)
	return response
}

func (f *tenantFixture) waitForStatus(status int, token, method, path, body string, fields ...string) (response tenantResponse) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprintf("%s %s answers %d", method, path, status), func() error {
		if response = f.sendRequest(token, method, path, body, fields...); response.status != status {
			return fmt.Errorf("status %d: %.200s", response.status, response.body)
		}
		return nil
	})
	return response
}

// uploadText returns the object's path.
func (f *tenantFixture) uploadText(token, text string, fields ...string) string {
	f.t.Helper()
	return "/v1/objects/" + f.requireStatus(http.StatusCreated, token, http.MethodPost, "/v1/objects", text, fields...).ID
}

func (f *tenantFixture) newS3Client(key admin.KeyChange) *s3.Client {
	signer := s3Fixture{key: aws.Credentials{AccessKeyID: key.AccessKey, SecretAccessKey: key.Secret}}
	return signer.newClient(f.url, http.DefaultClient)
}
