package recovery

import (
	"errors"
	"net/http"
	"testing"

	"github.com/mipic/haystore/test/harness"
)

func TestGatewayThatRestartsWithoutItsDirectoryServesExpiringObjects(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{NodesPerSite: 2})
	gateway := c.Sites[0].Nodes[0]
	upload := uploadWithTTL(c, gateway.URL, 1000, 86_400)
	c.KillProcesses(c.Sites[0].Directory...)
	c.KillProcesses(gateway)
	c.StartProcesses(gateway)
	harness.WaitUntil(t, "the object is served", func() error {
		if read := c.Client.GetObject(gateway.URL, upload); read.Reply.Status != http.StatusOK {
			return errors.New(read.String())
		}
		return nil
	})
}
