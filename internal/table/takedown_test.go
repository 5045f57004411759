package table_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestListingOmitsTakenDownNamesAndTheirCommonPrefixes(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		client := f.clients[cluster.SiteA]
		var needles []cluster.NeedleKey
		for index, name := range []string{"a/taken-down", "b/taken-down", "b/visible", "deleted", "marked", "taken-down"} {
			id := newPartID(index)
			require.NoError(t, client.PutObject(t.Context(), f.bucket, names.Object{Name: name, IDs: []objectid.ID{id}}, names.Condition{}))
			switch name {
			case "b/visible":
			case "deleted":
				needles = append(needles, id.Needle)
			case "marked":
				needles = append(needles, id.Needle.GetTakedownMark())
			default:
				needles = append(needles, id.Needle, id.Needle.GetTakedownMark())
			}
		}
		f.StopSite(cluster.SiteB)
		_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteA], protocol.TakeDownNeedles, protocol.DeleteNeedlesRequest{Needles: needles})
		require.NoError(t, err)
		listNames := func(query names.ListQuery) (listed []string) {
			page, err := client.ListObjects(t.Context(), f.bucket, query)
			require.NoError(t, err)
			for _, object := range page.Items {
				listed = append(listed, object.Name)
			}
			return append(listed, page.CommonPrefixes...)
		}
		require.Equal(t, []string{"marked", "b/"}, listNames(names.ListQuery{Delimiter: "/", Limit: 10}))
		require.Equal(t, []string{"b/visible"}, listNames(names.ListQuery{Limit: 1}))
		require.Len(t, listNames(names.ListQuery{Limit: 10, IncludesTakenDown: true}), 6)
	})
}
