package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestContinuedListingCanOmitTheColumnOfANewTenant(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	upload, shell := c.UploadObject(c.Sites[0].Nodes[0].URL, 100), c.GetShell()
	volume, _, _ := strings.Cut(upload.ID, "-")
	shell.RunCommand("admin", "tenant", "create", "chat")
	require.Regexp(t, "(?m)^"+upload.ID+",100,[^,\n]+$", shell.RunCommand("admin", "list", "--no-tenant-column", "--cursor", volume))
}
