package upgrade

import (
	"testing"

	"github.com/mipic/haystore/test/harness"
)

func TestRackOfThePreviousReleaseIsRefused(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.GetVersion2Build(t), NodesPerSite: 6, RackCount: 3})
	c.SetExecutable(harness.ReleaseBuild.GetExecutable(t))
	c.GetShell().RequireRefusal("one at a time", "admin", "safe-to-restart", "--rack", "a-rack-1", "--wait")
}
