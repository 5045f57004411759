package test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/lab/devcluster/packetcluster"
	"github.com/mipic/haystore/internal/lab/devcluster/packetlink"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

func TestUploadsSurviveLostPacketsAndAreRefusedDuringACut(t *testing.T) {
	directory, _ := harness.ReserveDirectoryAndPorts(t)
	executable := harness.ReleaseBuild.GetExecutable(t)
	conditions := packetlink.Conditions{RoundTrip: 60 * time.Millisecond, LossPercent: 1}
	link, err := packetlink.Open(conditions)
	if errors.Is(err, packetlink.ErrUnsupported) {
		t.Skip(err)
	}
	require.NoError(t, err)
	defer link.Close()
	c, err := packetcluster.Deploy(t.Context(), link, packetcluster.Options{Executable: executable, Directory: directory, NodesPerSite: 3})
	require.NoError(t, err)
	defer c.Stop()
	gateway, reader := c.Nodes[cluster.SiteA][0], c.Nodes[cluster.SiteB][2]

	// This is six times what one connection carries over this link.
	var uploads errgroup.Group
	for index := range 100 {
		if index == 50 {
			require.NoError(t, c.Nodes[cluster.SiteB][0].Process.Kill())
		}
		uploads.Go(func() error {
			content := needletest.GenerateContent(uint64(index), 3000*index+index%25/24*(2<<20))
			id, err := c.UploadObject(t.Context(), cluster.SiteA, gateway, content)
			if err != nil {
				return err
			}
			received, err := c.SendRequest(t.Context(), cluster.SiteB, http.MethodGet, reader.URL+"/v1/objects/"+id, nil)
			assert.True(t, bytes.Equal(content, received), "read of upload %d", index)
			return err
		})
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, uploads.Wait())

	for _, cut := range [][2]bool{{true, true}, {false, true}} {
		link.SetConditions(packetlink.Conditions{RoundTrip: conditions.RoundTrip, CutFrom: cut})
		start := time.Now()
		_, err = c.UploadObject(t.Context(), cluster.SiteA, gateway, []byte("refused"))
		require.ErrorContains(t, err, "link_down")
		require.Less(t, time.Since(start), history.RefusalLimit)
		link.SetConditions(conditions)
		require.NoError(t, c.UploadWithRetries(t.Context(), cluster.SiteA, gateway, []byte("accepted")))
	}
}
