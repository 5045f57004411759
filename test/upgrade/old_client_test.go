package upgrade

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/test/harness"
)

func TestVersion3ClientStoresOneObjectForATenant(t *testing.T) {
	released := harness.GetVersion3Build(t)
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	c.GetShell().RunCommand("admin", "tenant", "create", "chat")
	var key admin.KeyChange
	require.NoError(t, json.Unmarshal([]byte(c.GetShell().RunCommand("admin", "key", "create", "chat", "--json")), &key))
	uploadWith := func(build *harness.Build) ([]byte, error) {
		upload := exec.CommandContext(t.Context(), build.GetExecutable(t), "put", "-", "--url", c.Sites[0].Nodes[0].URL, "--token", key.Secret)
		upload.Stdin, upload.Env = strings.NewReader("content"), []string{}
		return upload.CombinedOutput()
	}
	countObjects := func() int {
		return strings.Count(c.GetShell().RunCommand("admin", "list", "--tenant", "chat"), ",chat")
	}
	harness.WaitUntil(t, "the gateway takes the tenant's uploads", func() error {
		_, err := uploadWith(harness.ReleaseBuild)
		return err
	})
	initialCount := countObjects()
	output, _ := uploadWith(released) // it may fail, if it stores at most one object
	storedCount := countObjects() - initialCount
	knownbug.ExpectFailure(t, "old-client-repeats-tenant-upload", func(t require.TestingT) {
		require.LessOrEqual(t, storedCount, 1, "%s", output)
	})
}
