package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestListingRefusesTheCursorOfAnotherCluster(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	upload, shell := c.UploadObject(c.Sites[0].Nodes[0].URL, 100), c.GetShell()
	volume, _, _ := strings.Cut(upload.ID, "-")
	require.Contains(t, shell.RunCommand("admin", "list", "--cursor", volume), upload.ID)
	shell.RequireRefusal("of another cluster", "admin", "list", "--cursor", "1234567800000001.0")
}
