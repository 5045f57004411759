package provision

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/node"
)

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestExamplesLoadAsWrittenAndUncommented(t *testing.T) {
	output := t.TempDir()
	members := []string{"b0:7000", "b1:7000", "b2:7000"}
	_, err := CreateCluster(output, [2][]string{nil, members})
	require.NoError(t, err)

	for _, replacement := range []string{"$0", "$1"} {
		for _, name := range []string{"site-b/node/node.toml", "site-b/directory/directory.toml"} {
			path := filepath.Join(output, name)
			content := regexp.MustCompile(`(?m)^# (\w+ = .*)$`).ReplaceAll(readFile(t, path), []byte(replacement))
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		nodeSettings, memberSettings := node.DefaultConfig(), node.DefaultDirectoryConfig()
		require.NoError(t, config.Load(&nodeSettings, config.Sources{File: filepath.Join(output, "site-b/node/node.toml")}))
		require.Equal(t, members, nodeSettings.DirectoryMembers)
		require.Equal(t, GetSecurityConfig(output, cluster.SiteB, identity.Node), nodeSettings.Security)
		require.NoError(t, config.Load(&memberSettings, config.Sources{
			File: filepath.Join(output, "site-b/directory/directory.toml"), Assignments: []string{"rpc_address=b1:7000", "name=b1"},
		}))
		require.Equal(t, ":7000", memberSettings.RPCListen)
		expected := node.DefaultDirectoryConfig().Directory
		expected.MemberNames = []string{"b0", "b1", "b2"}
		require.Equal(t, expected, memberSettings.Directory)
	}
}

func TestOutputIsPrivateAndNeverOverwritten(t *testing.T) {
	output := filepath.Join(t.TempDir(), "cluster")
	_, err := CreateCluster(output, [2][]string{})
	require.NoError(t, err)
	require.NoError(t, filepath.Walk(output, func(path string, info fs.FileInfo, err error) error {
		require.Zero(t, info.Mode().Perm()&0o077, path)
		return err
	}))
	key := readFile(t, filepath.Join(output, authorityKeyPath))
	_, err = CreateCluster(output, [2][]string{})
	require.ErrorContains(t, err, "never overwritten")
	require.ErrorContains(t, RenewCertificates(output, output), "never overwritten")
	require.Equal(t, key, readFile(t, filepath.Join(output, authorityKeyPath)))
}

func TestRenewedCertificateHasSameIdentity(t *testing.T) {
	output, renewed := t.TempDir(), t.TempDir()
	clusterID, err := CreateCluster(output, [2][]string{})
	require.NoError(t, err)
	require.NoError(t, RenewCertificates(output, renewed))
	paths := GetSecurityConfig(renewed, cluster.SiteB, identity.Directory)
	credentials, err := identity.NewCredentials(readFile(t, filepath.Join(output, authorityCertificatePath)),
		identity.KeyPair{Certificate: readFile(t, paths.CertificateFile), PrivateKey: readFile(t, paths.KeyFile)})
	require.NoError(t, err)
	require.Equal(t, identity.Identity{Cluster: clusterID, Site: cluster.SiteB, Role: identity.Directory}, credentials.Identity)
}
