package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// loggedCluster has no delete history, and one gateway whose log has listed.
type loggedCluster struct{ listed protocol.ListDeletesResponse }

func (loggedCluster) SearchDeleteHistory(context.Context, cluster.Site, protocol.HistorySearch) (protocol.HistoryPage, error) {
	return protocol.HistoryPage{Problem: "the history begins later"}, nil
}

func (loggedCluster) GetStatus(context.Context) (status admin.Status, _ error) {
	status.Sites[cluster.SiteA].Nodes = []admin.Node{{Name: "gateway", URL: "http://gateway"}}
	return status, nil
}

func (c loggedCluster) ListDeletes(context.Context, cluster.Site, string, protocol.ListDeletesRequest) (protocol.ListDeletesResponse, error) {
	return c.listed, nil
}

func (loggedCluster) ListDeletesWithRepeats(context.Context, cluster.Site, string, protocol.ListDeletesRequest, map[string]bool) (protocol.ListDeletesResponse, error) {
	return protocol.ListDeletesResponse{}, nil
}

func TestSelectionOmitsTheLoggedDeletesOfS3Objects(t *testing.T) {
	native := objectid.ID{Needle: cluster.NeedleKey{Volume: 1}, MediaCode: 1}.String()
	formatNamedID := func(volume cluster.VolumeID) string {
		return objectid.ID{Needle: cluster.NeedleKey{Volume: volume}, MediaCode: objectid.NamedMediaCode}.String()
	}
	source := loggedCluster{protocol.ListDeletesResponse{IDs: []string{formatNamedID(2), native}, AlreadyDeletedIDs: []string{formatNamedID(3)}}}
	selection, err := SelectObjects(t.Context(), source, protocol.HistorySearch{})
	require.ErrorContains(t, err, "the history begins later")
	require.Equal(t, Selection{native: ""}, selection)
}
