package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func TestPartitionsOfAnExportHaveExactlyTheLiveObjects(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{})
	shell, outputDirectory := c.GetShell(), c.GetFilePath("export")
	c.PopulateCluster(24)
	for _, partition := range []string{"1/2", "2/2"} {
		shell.RunCommand("admin", "export", outputDirectory, "--partition", partition)
	}
	require.FileExists(t, filepath.Join(outputDirectory, "objects-2-of-2.csv"))
	findFiles := func(id string) []string {
		paths, _ := filepath.Glob(filepath.Join(outputDirectory, "*", id)) // the pattern is valid
		return paths
	}
	live, deleted := history.SplitUploads(c.GetEvents())
	for _, id := range harness.ListIDs(live) {
		require.Len(t, findFiles(id), 1, id)
		content, err := os.ReadFile(findFiles(id)[0])
		require.NoError(t, err)
		require.Equal(t, c.FetchAsAdmin(c.Sites[1].Nodes[0].URL+"/v1/objects/"+id), content)
	}
	require.NotEmpty(t, deleted)
	for _, id := range harness.ListIDs(deleted) {
		require.Empty(t, findFiles(id))
	}
}
