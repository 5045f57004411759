package deletehistory

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func TestTenantSkipsTheRecordsOfOthersWithinOnePage(t *testing.T) {
	f, tenant := newFeedFixture(t), cluster.TenantID(7)
	for range 2 * feedPageIDCount {
		f.deleteObjects(0, 5, 1)
	}
	expected := f.deleteObjects(0, 1, tenant)
	page, err := ReadFeedPage(t.Context(), f.sites[0].View, f.archives, &FeedIndex{}, protocol.DeleteFeedRequest{Tenant: &tenant})
	require.NoError(t, err)
	require.False(t, page.HasMore)
	require.Len(t, page.Deletes, 1)
	require.Equal(t, expected[0], page.Deletes[0].ID)
}

func TestSharedIndexGivesEachTenantExactlyItsDeletes(t *testing.T) {
	const tenantCount = 4
	f, random := newFeedFixture(t), rand.New(rand.NewPCG(1, 0))
	var cursors [tenantCount]string
	var expected [tenantCount][]string
	for range 2*segmentLength + 500 {
		switch tenant := cluster.TenantID(min(random.IntN(tenantCount), random.IntN(tenantCount), random.IntN(tenantCount))); random.IntN(300) {
		case 0:
			f.sites[0].MustApply(state.NewBeginEpoch())
		case 1, 2, 3, 4:
			tenant = cluster.TenantID(random.IntN(tenantCount))
			f.request = protocol.DeleteFeedRequest{Tenant: &tenant, Cursor: cursors[tenant]}
			ids, hasGap := f.readFeed(0)
			require.False(t, hasGap)
			require.Equal(t, expected[tenant], ids)
			cursors[tenant], expected[tenant] = f.request.Cursor, nil
		default:
			expected[tenant] = append(expected[tenant], f.deleteObjects(0, 1, tenant)...)
		}
	}
}
