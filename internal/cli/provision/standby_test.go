package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestStandbyGenerationCanBeRaisedButNotReused(t *testing.T) {
	output, members := t.TempDir(), []string{"s0:7000", "s1:7000", "s2:7000"}
	_, err := CreateCluster(output, [2][]string{members, members})
	require.NoError(t, err)
	generation, err := CreateStandby(output, cluster.SiteB, 3, members)
	require.NoError(t, err)
	require.EqualValues(t, 3, generation)
	_, err = CreateStandby(output, cluster.SiteB, 3, members)
	require.ErrorContains(t, err, "expected at least 4")
	generation, err = CreateStandby(output, cluster.SiteB, 0, members)
	require.NoError(t, err)
	require.EqualValues(t, 4, generation)
	standbys, err := directory.ReadPeerStandbys(vfs.OS{}, filepath.Join(output, "site-a", "directory", directory.PeerStandbysFileName))
	require.NoError(t, err)
	require.Equal(t, directory.PeerStandbys{3: members, 4: members}, standbys)
}

func TestStandbyGetsNoTokenThatALaterBundleHasDropped(t *testing.T) {
	output, members := t.TempDir(), []string{"s0:7000", "s1:7000", "s2:7000"}
	_, err := CreateCluster(output, [2][]string{members, members})
	require.NoError(t, err)
	_, err = CreateStandby(output, cluster.SiteB, 0, members)
	require.NoError(t, err)
	rotateToken := func(generation cluster.SiteGeneration) {
		require.NoError(t, os.WriteFile(filepath.Join(GetSiteDirectory(output, cluster.SiteB, generation), "node", "tokens"), []byte("rotated\n"), 0o600))
	}
	rotateToken(1)
	_, err = CreateStandby(output, cluster.SiteB, 0, members)
	require.ErrorContains(t, err, "site-b-1/node/tokens differs")
	rotateToken(0)
	generation, err := CreateStandby(output, cluster.SiteB, 0, members)
	require.NoError(t, err)
	require.EqualValues(t, 2, generation)
}
