package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestUploadsAreRefusedIfMostNodesOfTheOtherSiteAreCutOff(t *testing.T) {
	for cutOffCount, expected := range []string{"accepted", "accepted", "refused", "refused"} {
		status := buildStatus(func(_, b *protocol.SiteStatus) {
			for index := range cutOffCount {
				b.Nodes[index].IsCutOff = true
			}
		})
		require.Equal(t, expected, status.Summary.Uploads.State, "cutOffCount %d", cutOffCount)
	}
}

func TestUploadsAreRefusedIfTheOtherSitesStoresAreIsolated(t *testing.T) {
	status := buildStatus(func(_, b *protocol.SiteStatus) { b.UploadProblem = "site b " + protocol.IsolatedStoresProblem })
	for site := range status.Sites {
		status.Sites[site].Volumes.Unsealed = 1
	}
	require.Equal(t, "refused", evaluateUploads(status).State)
}
