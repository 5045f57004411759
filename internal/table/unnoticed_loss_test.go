package table_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/table/tabletest"
)

// The test asserts two limits of the failure model: see "Old disks" in docs/use/guarantees.md.
func TestRollbackOfBothSitesIsUnnoticedUnlessAWitnessReturnsBeforeLaterWrites(t *testing.T) {
	for name, hasLaterWrites := range map[string]bool{"before later writes": false, "after later writes": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, 1, func(t *testing.T, f *fixture) {
				rollBack := f.snapshotDisks()
				_, err := f.clients[0].CreateBucket(t.Context(), names.Bucket{Name: "lost"})
				require.NoError(t, err)
				witness := f.getNodeWitness(cluster.SiteA)
				rollBack()
				requireBucketNotFound := func() {
					f.AwaitService()
					for _, client := range tabletest.NewClients(f.Pair) {
						_, err := client.GetBucket(t.Context(), "lost")
						require.ErrorIs(t, err, names.ErrBucketNotFound)
					}
				}
				requireBucketNotFound()

				if hasLaterWrites {
					f.writeNames(7)
				}
				f.Members[cluster.SiteA][0].Table.ExchangeWitness(witness)
				if !hasLaterWrites {
					f.requireLossError()
					return
				}
				time.Sleep(20 * time.Second)
				requireBucketNotFound()
				f.requireNamesAlone(cluster.SiteA)
			})
		})
	}
}
