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
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/transport/identity"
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
		require.Equal(t, GetSecurityConfig(output, cluster.SiteB, cluster.NodeRole), nodeSettings.Security)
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
	paths := GetSecurityConfig(renewed, cluster.SiteB, cluster.DirectoryRole)
	credentials, err := identity.NewCredentials(readFile(t, filepath.Join(output, authorityCertificatePath)),
		identity.KeyPair{Certificate: readFile(t, paths.CertificateFile), PrivateKey: readFile(t, paths.KeyFile)})
	require.NoError(t, err)
	require.Equal(t, identity.Identity{Cluster: clusterID, Site: cluster.SiteB, Role: cluster.DirectoryRole}, credentials.Identity)
}

func TestReplacedAuthorityLeavesCompleteBundlesAndIssuesNothing(t *testing.T) {
	previous, current := t.TempDir(), t.TempDir()
	_, err := CreateCluster(previous, [2][]string{})
	require.NoError(t, err)
	require.NoError(t, ReplaceAuthority(previous, current))
	require.ErrorContains(t, RenewCertificates(previous, t.TempDir()), "was replaced")
	require.NoError(t, RenewCertificates(current, t.TempDir()))

	settings := node.DefaultConfig()
	require.NoError(t, config.Load(&settings, config.Sources{File: filepath.Join(current, "site-a/node/node.toml")}))
	_, err = settings.LoadRPCOptions()
	require.NoError(t, err)
	require.Equal(t, readFile(t, filepath.Join(current, authorityCertificatePath)), readFile(t, settings.Security.AuthorityFile))
}

func TestMistypedAddressesAreRefusedOrCorrected(t *testing.T) {
	for _, address := range []string{"https://a1.example", "a1:9101/", "a1:91011", "a 1:9101", ":9101", "a1:0", "10.0.0.256:9101", "a1;a2:9101", "a1..example:1"} {
		_, err := CreateCluster(t.TempDir(), [2][]string{{address}})
		require.ErrorContains(t, err, "expected HOST:PORT", address)
	}
	addresses, err := checkMembers(cluster.SiteA, []string{"10.0.0.1:9101", " [::1]:9101", " a1.example:9101"})
	require.NoError(t, err)
	require.Equal(t, []string{"10.0.0.1:9101", "[::1]:9101", "a1.example:9101"}, addresses)
}

func TestSettingsWithAByteOrderMarkLoad(t *testing.T) {
	output := t.TempDir()
	_, err := CreateCluster(output, [2][]string{})
	require.NoError(t, err)
	path := filepath.Join(output, "site-a/node/node.toml")
	require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), readFile(t, path)...), 0o600))
	require.NoError(t, config.Load(new(node.DefaultConfig()), config.Sources{File: path}))
}
