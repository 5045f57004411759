package interfaces

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestSeparateAdminListenerWithAPrivateAuthority(t *testing.T) {
	findProgram(t, "curl")
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	node, adminAddress := c.Sites[0].Nodes[0], fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	certificatePath := c.GetFilePath("public.pem")
	require.NoError(t, os.WriteFile(certificatePath, harness.EncodeLoopbackCertificate(), 0o600))
	config := fmt.Appendf(harness.ReadFileContent(t, c.GetConfigPath(node.Name)),
		"admin_listen = %q\ngateway.tls_certificate_file = %q\ngateway.tls_key_file = %q\n", adminAddress, certificatePath, certificatePath)
	require.NoError(t, os.WriteFile(c.GetConfigPath(node.Name), config, 0o600))
	c.StopProcess(node.Name, syscall.SIGTERM)
	c.StartProcesses(node)

	publicURL, adminURL := strings.Replace(node.URL, "http:", "https:", 1), "https://"+adminAddress
	getPage := func(url string) string {
		output, _ := runProgram(t, "curl", "-sS", "--noproxy", "*", "--cacert", certificatePath, "--retry", "60", "--retry-delay", "1", "--retry-connrefused", url)
		return output
	}
	require.Contains(t, getPage(adminURL+"/metrics"), "haystore_gateway_")
	require.JSONEq(t, `{"status":"ok"}`, getPage(publicURL+"/healthz"))
	for _, path := range []string{"/metrics", "/status", "/v1/admin/status", "/debug/pprof/"} {
		require.Contains(t, getPage(publicURL+path), "unknown_path")
	}
	arguments := []string{"admin", "node", c.Sites[0].Nodes[1].Name, "--url", adminURL, "--token", c.GetDescription().AdminToken}
	c.GetShell().RequireRefusal("unknown authority", arguments...)
	c.GetShell().RunCommand(append(arguments, "--ca-file", certificatePath)...)

	upload, outputDirectory := c.UploadObject(c.Sites[0].Nodes[1].URL, 1000), c.GetFilePath("export")
	c.GetShell().RunCommand(append([]string{"admin", "export", outputDirectory, "--ca-file", certificatePath}, arguments[3:]...)...)
	require.Len(t, harness.ListMatches(t, outputDirectory, "*/"+upload.ID), 1)
}
