package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/auth"
	"github.com/mipic/haystore/internal/devcluster"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/provision"
	"github.com/mipic/haystore/internal/vfs"
)

func readFileContent(t testing.TB, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// replaceSecrets rewrites the files that listChanges returns for each bundle, and waits until every process has
// loaded them. listChanges gets the bundle's paths in use, and those in issuedDirectory.
func (c *testCluster) replaceSecrets(issuedDirectory string, listChanges func(used, issued node.SecurityConfig) map[string][]byte) {
	countReloads := func(name string) int {
		return bytes.Count(readFileContent(c.t, c.GetLogPath(name)), []byte("reloaded certificates and tokens"))
	}
	previousCounts := map[string]int{}
	for _, process := range c.listProcesses() {
		previousCounts[process.Name] = countReloads(process.Name)
	}
	for _, site := range devcluster.Sites {
		for _, role := range []identity.Role{identity.Node, identity.Directory} {
			used, issued := provision.GetSecurityConfig(c.getFilePath("secrets"), site, role), provision.GetSecurityConfig(issuedDirectory, site, role)
			for path, content := range listChanges(used, issued) {
				require.NoError(c.t, vfs.WriteFileAtomically(vfs.OS{}, path, content))
			}
		}
	}
	for name, previousCount := range previousCounts {
		waitUntil(c.t, name+" has reloaded its secrets", func() error {
			if count := countReloads(name); count == previousCount {
				return fmt.Errorf("it has logged %d reloads", count)
			}
			return nil
		})
	}
}

func TestRunbookRotateSecrets(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	shell, issuedDirectory := c.getShell(), c.getFilePath("issued")
	oldToken, newToken := c.GetDescription().AdminToken, auth.GenerateToken()
	oldCertificate := c.issueCertificate(c.loadAuthority(), 0, identity.Node)
	shell.runCommand("init", "authority", "--dir", c.getFilePath("secrets"), "--output", issuedDirectory)
	c.waitUntilRecovered()
	firstIndex, stopLoad := len(c.getEvents()), c.startLoad(30)

	c.replaceSecrets(issuedDirectory, func(used, _ node.SecurityConfig) map[string][]byte {
		return map[string][]byte{
			used.AuthorityFile:  readFileContent(t, filepath.Join(issuedDirectory, "authority/both.crt")),
			used.AdminTokenFile: []byte(oldToken + "\n" + newToken + "\n"),
		}
	})
	shell.runCommand("status", "--token", oldToken)
	shell.runCommand("status", "--token", newToken)
	c.replaceSecrets(issuedDirectory, func(used, issued node.SecurityConfig) map[string][]byte {
		return map[string][]byte{used.CertificateFile: readFileContent(t, issued.CertificateFile), used.KeyFile: readFileContent(t, issued.KeyFile)}
	})
	c.replaceSecrets(issuedDirectory, func(used, _ node.SecurityConfig) map[string][]byte {
		return map[string][]byte{
			used.AuthorityFile:  readFileContent(t, filepath.Join(issuedDirectory, "authority/authority.crt")),
			used.AdminTokenFile: []byte(newToken + "\n"),
		}
	})
	stopLoad()
	c.requireNoFailedRequests(firstIndex)

	shell.requireRefusal("token is missing or unknown", "status", "--token", oldToken)
	address, err := c.GetRPCAddress("a-node-0")
	require.NoError(t, err)
	_, err = sendRawCall(t, address, newClientTLSConfig(&oldCertificate), "Ping")
	require.Error(t, err, "the old authority's certificate is refused")

	// Every connection is new after this, so it shows that the new certificates work.
	c.killProcesses(c.listProcesses()...)
	c.startProcesses(c.listProcesses()...)
	c.populateCluster(4)
	shell.runCommand("admin", "audit", "--wait", "--token", newToken)
	c.auditObjects(convergenceTimeout)
	c.requireNoViolations()
}
