package upgrade

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/test/harness"
)

func TestDeletesTakedownsAndLinksOfVersion3CountAfterTheUpgrade(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.GetBuildOfVersion(t, cluster.Version3), NodesPerSite: 2, Settings: []string{"directory.trash_retention=72h"}})
	deleteNewObject := func() string {
		upload := c.UploadObject(c.Sites[1].Nodes[0].URL, 100)
		c.DeleteObject(c.Sites[1].Nodes[0].URL, upload)
		return upload.ID
	}
	original, takenDown := deleteNewObject(), deleteNewObject()
	c.SetExecutable(harness.ReleaseBuild.GetExecutable(t))
	shell := c.GetShell()
	recovered := objectid.Pattern.FindAllString(shell.RunCommand("admin", "recover", original), 2)[1]
	shell.RunCommand("admin", "takedown", takenDown)
	requireSelected := func(expectedIDs ...string) {
		output, err := shell.TryCommand("admin", "recover", "--since", "1h", "--dry-run")
		require.ErrorContains(t, err, "delete logs were searched too")
		require.ElementsMatch(t, expectedIDs, strings.Fields(output))
	}
	requireSelected(original, takenDown)

	for _, process := range c.ListProcesses() {
		c.StopProcess(process.Name, syscall.SIGTERM)
	}
	c.StartProcesses(c.ListProcesses()...)
	waitUntilCommitted(c, cluster.NewestVersion)
	c.WaitUntilRecovered()
	requireSelected(original, takenDown, deleteNewObject())
	shell.RunCommand("admin", "takedown", recovered)
	for _, id := range []string{original, takenDown} {
		shell.RequireRefusal("it was taken down", "admin", "recover", id)
	}
	requireEqualStates(c)
}
