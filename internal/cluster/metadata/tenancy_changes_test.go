package metadata

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func newCredentials(start, end int) (records TenancyRecords) {
	for index := start; index < end; index++ {
		records.Credentials = append(records.Credentials, Credential{AccessKey: fmt.Sprintf("key-%05d", index), Secret: "secret"})
	}
	return records
}

func TestRecentSetGetsOnlyTheChangedRecords(t *testing.T) {
	earlier := NewTenancySet().MergeRecords(newCredentials(0, 10_000))
	later := earlier.MergeRecords(newCredentials(10_000, 10_002))
	require.Equal(t, newCredentials(10_000, 10_002), later.ListDifferingRecords(earlier.Digests))
	require.Equal(t, 10_000, earlier.CountCredentials())
	require.Equal(t, newCredentials(0, 10_002).Credentials, later.ListRecords().Credentials)
}

func TestSetsFromAnyAncestorsConvergeByTheirDifferences(t *testing.T) {
	random, sets := rand.New(rand.NewPCG(1, 0)), []*TenancySet{NewTenancySet()}
	for range 300 {
		start := random.IntN(5000)
		records := newCredentials(start, start+1+random.IntN(40)*random.IntN(2))
		if random.IntN(3) == 0 {
			records.Credentials[0].Secret, records.Credentials[0].RevokedUnix = "", 1
			records.Tenants = []Tenant{{ID: cluster.TenantID(start%100 + 1), Name: fmt.Sprint("tenant-", start%100)}}
		}
		sets = append(sets, sets[max(len(sets)-1-random.IntN(3), 0)].MergeRecords(records))
		left, right := sets[len(sets)-1], sets[random.IntN(len(sets))]
		expected := NewTenancySet().MergeRecords(left.ListRecords()).MergeRecords(right.ListRecords()).Digests
		require.Equal(t, expected, left.MergeRecords(right.ListDifferingRecords(left.Digests)).Digests)
		require.Equal(t, expected, right.MergeRecords(left.ListDifferingRecords(right.Digests)).Digests)
	}
}
