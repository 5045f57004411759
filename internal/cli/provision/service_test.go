package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeUnitToleratesAMissingDiskDirectory(t *testing.T) {
	output := t.TempDir()
	_, err := CreateCluster(output, [2][]string{})
	require.NoError(t, err)
	require.Regexp(t, `(?m)ReadWritePaths=(-/\S+ ?)+$`, string(readFile(t, filepath.Join(output, "site-a/node/haystore-node.service"))))
}
