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
	var output []byte
	var objectCount int
	harness.WaitUntil(t, "the old client stores an object", func() (err error) {
		upload := exec.CommandContext(t.Context(), released.GetExecutable(t), "put", "-", "--url", c.Sites[0].Nodes[0].URL, "--token", key.Secret)
		upload.Stdin, upload.Env = strings.NewReader("content"), []string{}
		output, err = upload.CombinedOutput()
		if objectCount = strings.Count(c.GetShell().RunCommand("admin", "list", "--tenant", "chat"), ",chat"); objectCount > 0 {
			return nil
		}
		return err
	})
	knownbug.ExpectFailure(t, "old-client-repeats-tenant-upload", func(t require.TestingT) {
		require.Equal(t, 1, objectCount, "%s", output)
	})
}
