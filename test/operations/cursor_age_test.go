package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestListingRefusesACursorWithAnAge(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	upload, shell := c.UploadObject(c.Sites[0].Nodes[0].URL, 100), c.GetShell()
	volume, _, _ := strings.Cut(upload.ID, "-")
	require.Contains(t, shell.RunCommand("admin", "list", "--cursor", volume, "--since", "2020-01-01T00:00:00.5Z"), upload.ID)
	shell.RequireRefusal("is an age", "admin", "list", "--cursor", volume, "--since", "1ms")
}
