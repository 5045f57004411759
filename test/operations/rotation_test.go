package operations

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cli/provision"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

// replaceSecrets rewrites the files that listChanges returns for each bundle, and waits until every process has
// loaded them. listChanges gets the bundle's paths in use, and those in issuedDirectory.
func replaceSecrets(c *harness.Cluster, issuedDirectory string, listChanges func(used, issued node.SecurityConfig) map[string][]byte) {
	countReloads := func(name string) int {
		return bytes.Count(harness.ReadFileContent(c.T, c.GetLogPath(name)), []byte("reloaded certificates and tokens"))
	}
	previousCounts := map[string]int{}
	for _, process := range c.ListProcesses() {
		previousCounts[process.Name] = countReloads(process.Name)
	}
	for _, site := range devcluster.Sites {
		for _, role := range []cluster.Role{cluster.NodeRole, cluster.DirectoryRole} {
			used, issued := provision.GetSecurityConfig(c.GetFilePath("secrets"), site, role), provision.GetSecurityConfig(issuedDirectory, site, role)
			for path, content := range listChanges(used, issued) {
				require.NoError(c.T, vfs.WriteFileAtomically(vfs.OS{}, path, content))
			}
		}
	}
	for name, previousCount := range previousCounts {
		harness.WaitUntil(c.T, name+" has reloaded its secrets", func() error {
			if count := countReloads(name); count == previousCount {
				return fmt.Errorf("it has logged %d reloads", count)
			}
			return nil
		})
	}
}

func TestRunbookRotateSecrets(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	shell, issuedDirectory := c.GetShell(), c.GetFilePath("issued")
	oldToken, newToken := c.GetDescription().AdminToken, auth.GenerateToken()
	oldCertificate := issueCertificate(c, loadAuthority(c), 0, cluster.NodeRole)
	shell.RunCommand("init", "authority", "--dir", c.GetFilePath("secrets"), "--output", issuedDirectory)
	c.WaitUntilRecovered()
	firstIndex, stopLoad := len(c.GetEvents()), c.StartLoad(30)

	replaceSecrets(c, issuedDirectory, func(used, _ node.SecurityConfig) map[string][]byte {
		return map[string][]byte{
			used.AuthorityFile:  harness.ReadFileContent(t, filepath.Join(issuedDirectory, "authority/both.crt")),
			used.AdminTokenFile: []byte(oldToken + "\n" + newToken + "\n"),
		}
	})
	shell.RunCommand("status", "--token", oldToken)
	shell.RunCommand("status", "--token", newToken)
	replaceSecrets(c, issuedDirectory, func(used, issued node.SecurityConfig) map[string][]byte {
		return map[string][]byte{used.CertificateFile: harness.ReadFileContent(t, issued.CertificateFile), used.KeyFile: harness.ReadFileContent(t, issued.KeyFile)}
	})
	replaceSecrets(c, issuedDirectory, func(used, _ node.SecurityConfig) map[string][]byte {
		return map[string][]byte{
			used.AuthorityFile:  harness.ReadFileContent(t, filepath.Join(issuedDirectory, "authority/authority.crt")),
			used.AdminTokenFile: []byte(newToken + "\n"),
		}
	})
	stopLoad()
	c.RequireNoFailedRequests(firstIndex)

	shell.RequireRefusal("token is missing or unknown", "status", "--token", oldToken)
	address, err := c.GetRPCAddress("a-node-0")
	require.NoError(t, err)
	_, err = sendRawCall(t, address, newClientTLSConfig(&oldCertificate), "Ping")
	require.Error(t, err, "the old authority's certificate is refused")

	// Every connection is new after this, so it shows that the new certificates work.
	c.KillProcesses(c.ListProcesses()...)
	c.StartProcesses(c.ListProcesses()...)
	c.PopulateCluster(4)
	shell.RunAudit("--token", newToken)
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
}

func TestTokenGetsARetryableErrorDuringIOErrors(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild})
	target := c.ListNodes()[0]
	c.UploadObject(target.URL, 100)
	c.UpdatePlan(target, func(plan *faults.Plan) { plan.DiskErrorRate = 1 })
	harness.WaitUntil(t, "the node has failed to read its secrets", func() error {
		if !bytes.Contains(harness.ReadFileContent(t, c.GetLogPath(target.Name)), []byte("cannot reload all secrets")) {
			return errors.New("it has logged no failure")
		}
		return nil
	})
	refused := c.TryUpload(target.URL, 100).Reply
	require.Equal(t, http.StatusServiceUnavailable, refused.Status)
	require.Contains(t, refused.Message, "cannot read its token")
	c.UpdatePlan(target, func(plan *faults.Plan) { plan.DiskErrorRate = 0 })
	c.UploadObject(target.URL, 100)
}
