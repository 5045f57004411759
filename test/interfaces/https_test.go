package interfaces

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestHTTPSWithSignedURLsAndCORS(t *testing.T) {
	findProgram(t, "curl")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	a, node := getApplication(c), c.Sites[0].Nodes[0]
	certificatePath := c.GetFilePath("public.pem")
	require.NoError(t, os.WriteFile(certificatePath, harness.EncodeLoopbackCertificate(), 0o600))
	config, err := os.ReadFile(c.GetConfigPath(node.Name))
	require.NoError(t, err)
	config = fmt.Appendf(config, `
gateway.tls_certificate_file = %q
gateway.tls_key_file = %q
gateway.require_signed_urls = true
gateway.cors_origins = ["https://app.example"]
`, certificatePath, certificatePath)
	require.NoError(t, os.WriteFile(c.GetConfigPath(node.Name), config, 0o600))
	c.StopProcess(node.Name, syscall.SIGTERM)
	c.StartProcesses(node)

	url, authorization := strings.Replace(node.URL, "http:", "https:", 1), "Authorization: Bearer "+a.token
	runCurl := func(arguments ...string) string {
		output, _ := runProgram(t, "curl", append([]string{"-sS", "--noproxy", "*", "--cacert", certificatePath}, arguments...)...)
		return output
	}
	postJSON := func(path string, arguments ...string) (response struct{ ID, URL string }) {
		output := runCurl(append(arguments, "--fail", "--retry", "60", "--retry-delay", "1", "--retry-connrefused", "-X", "POST", "-H", authorization, url+path)...)
		require.NoError(t, json.Unmarshal([]byte(output), &response), output)
		return response
	}
	inputPath, content := writeRandomFile(t, 17<<20)
	path := "/v1/objects/" + postJSON("/v1/objects", "--data-binary", "@"+inputPath).ID
	signedPath := postJSON(path + "/signed-url?ttl=600").URL

	require.True(t, string(content) == runCurl(url+signedPath))
	require.Equal(t, string(content[:10]), runCurl("-r", "0-9", url+strings.Replace(signedPath, "?", ".jpg?width=1&", 1)))
	require.Equal(t, string(content[:10]), runCurl("-r", "0-9", a.remoteURL+signedPath), "the other site accepts the signature")
	require.Contains(t, runCurl(url+path), `"code":"unauthorized"`)
	require.Contains(t, runCurl("--head", "-H", authorization, url+path), "Cache-Control: private")
	require.Contains(t, runCurl(url+strings.Replace(signedPath, "expires=", "expires=1", 1)), `"code":"invalid_signature"`)
	require.Contains(t, runCurl(url+path+"/locations?"+strings.Split(signedPath, "?")[1]), `"`+url+`"`)

	require.Contains(t, runCurl("--head", "-H", "Origin: https://app.example", url+signedPath), "Access-Control-Allow-Origin: https://app.example\r\n")
	otherOrigin := runCurl("--head", "-H", "Origin: https://other.example", url+signedPath)
	require.NotContains(t, otherOrigin, "Access-Control-Allow-Origin")
	require.Contains(t, otherOrigin, "Vary: Origin\r\n")

	expiringPath := postJSON(path + "/signed-url?ttl=1").URL
	harness.WaitUntil(t, "the signed URL expires", func() error {
		if output := runCurl("-r", "0-0", url+expiringPath); !strings.Contains(output, `"code":"expired_signature"`) {
			return fmt.Errorf("the response is %q", output)
		}
		return nil
	})
}
