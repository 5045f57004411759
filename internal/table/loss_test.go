package table_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// snapshotDisks returns a function that restarts both sites on the disks as they are now.
func (f *fixture) snapshotDisks() (rollBack func()) {
	var disks [2]*vfs.MemFS
	for site := range disks {
		disks[site] = f.Members[site][0].Disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
	}
	return func() {
		for site := range cluster.Site(2) {
			f.StopSite(site)
			f.Members[site][0].Disk = disks[site]
		}
		f.StartSite(cluster.SiteA)
		f.StartSite(cluster.SiteB)
	}
}

// getNodeWitness returns what a node of site has seen after the latest write.
func (f *fixture) getNodeWitness(site cluster.Site) protocol.TableWitness {
	time.Sleep(3 * time.Second)
	return f.Members[site][0].Table.ExchangeWitness(protocol.TableWitness{})
}

// requireLossError uses new clients, which have seen no version.
func (f *fixture) requireLossError() {
	time.Sleep(20 * time.Second)
	for site, client := range tabletest.NewClients(f.Pair) {
		_, err := client.GetBucket(f.t.Context(), f.bucket.Name)
		require.ErrorIs(f.t, err, protocol.ErrNamesLost)
		for _, name := range []string{"a", "b", "c", "d"} {
			require.ErrorIs(f.t, client.PutObject(f.t.Context(), f.bucket, names.Object{Name: name}, names.Condition{}), protocol.ErrNamesLost)
		}
		require.Contains(f.t, f.getStatus(cluster.Site(site)).Warnings, protocol.Warning{Node: f.Members[site][0].Name, Text: protocol.ErrNamesLost.Error()})
	}
}

func (f *fixture) acceptLoss() {
	_, err := rpc.CallDirectory(f.t.Context(), f.directories[cluster.SiteA], protocol.AcceptNameLoss, protocol.RangeKey{})
	require.NoError(f.t, err)
	time.Sleep(5 * time.Second)
}

func TestRollbackOfBothSitesServesNothingUntilTheLossIsAccepted(t *testing.T) {
	for name, reduceEvidence := range map[string]func(siteA, siteB *protocol.TableWitness){
		"marks in both sites": func(siteA, siteB *protocol.TableWitness) { siteA.SharedVersion, siteB.SharedVersion = 0, 0 },
		"version in one site": func(siteA, siteB *protocol.TableWitness) {
			*siteA, siteB.Mark = protocol.TableWitness{}, protocol.TableMark{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, 1, func(t *testing.T, f *fixture) {
				base := f.restartWithGarbageDelay(0)
				f.writeInSiteA(base, newBinding("key", newPartID(1)))
				f.writeInSiteA(base, newBinding("key", newPartID(2)))
				f.acceptLoss() // has no effect on a later loss
				rollBack := f.snapshotDisks()
				_, err := f.clients[0].CreateBucket(t.Context(), names.Bucket{Name: "lost"})
				require.NoError(t, err)
				witnesses := []protocol.TableWitness{f.getNodeWitness(cluster.SiteA), f.getNodeWitness(cluster.SiteB)}
				reduceEvidence(&witnesses[0], &witnesses[1])
				rollBack()

				// The nodes' first heartbeats arrive 3 s after the restart.
				for site, witness := range witnesses {
					restarted := f.Members[site][0].Table
					time.AfterFunc(3*time.Second, func() { restarted.ExchangeWitness(witness) })
				}
				_, err = tabletest.NewClients(f.Pair)[0].GetBucket(t.Context(), "lost")
				require.NotErrorIs(t, err, names.ErrBucketNotFound)
				f.requireLossError()
				f.snapshotDisks()() // a restart without the node
				f.requireLossError()
				require.Empty(t, f.collectGarbage(nil))
				require.True(t, f.getNodeWitness(cluster.SiteA).IsWitness)

				f.acceptLoss()
				_, err = f.clients[0].GetBucket(t.Context(), "lost")
				require.ErrorIs(t, err, names.ErrBucketNotFound)
				require.Equal(t, []objectid.ID{newPartID(1)}, f.collectGarbage(nil))
				f.writeNames(7)
			})
		})
	}
}

func TestAcceptedLossDisablesLifecycleRulesUntilTheyAreSetAgain(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		rules := names.LifecycleRules{{ID: "all", ExpiryDays: 1}}
		require.NoError(t, f.clients[0].SetLifecycle(t.Context(), f.bucket, rules))
		require.NoError(t, f.clients[0].PutObject(t.Context(), f.bucket, names.Object{Name: "key", ModifiedAt: time.Now()}, names.Condition{}))
		rollBack := f.snapshotDisks()
		require.NoError(t, f.clients[0].SetLifecycle(t.Context(), f.bucket, nil))
		witness := f.getNodeWitness(cluster.SiteA)
		rollBack()
		f.Members[cluster.SiteA][0].Table.ExchangeWitness(witness)
		f.requireLossError()
		f.acceptLoss()

		clients, later := tabletest.NewClients(f.Pair), time.Now().Add(3*names.LifecycleDay)
		requireRemovals := func(client *names.Client, expectedCount int) {
			bucket, _, err := client.GetObject(t.Context(), f.bucket.Name, "key")
			require.NoError(t, err)
			require.Equal(t, expectedCount == 0, bucket.Lifecycle[0].IsDisabled)
			bucket, err = client.GetBucket(t.Context(), f.bucket.Name)
			require.NoError(t, err)
			candidates, _, err := client.ListCandidates(t.Context(), bucket, &names.SweepProgress{Kind: names.ObjectSweep})
			require.NoError(t, err)
			objectCount, _, err := client.ApplyLifecycle(t.Context(), bucket, candidates, later)
			require.NoError(t, err)
			require.Equal(t, expectedCount, objectCount)
		}
		for _, client := range clients {
			requireRemovals(client, 0)
		}
		require.NoError(t, clients[0].UpdateBucketSettings(t.Context(), f.bucket, func([]byte) ([]byte, error) { return []byte("new"), nil }))
		requireRemovals(clients[1], 0)
		require.NoError(t, clients[0].SetLifecycle(t.Context(), f.bucket, rules))
		requireRemovals(clients[1], 1)
	})
}

func TestNewBootstrapOfBothSitesServesNothingUntilTheLossIsAccepted(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		witness := f.getNodeWitness(cluster.SiteB)
		f.StopSite(cluster.SiteB)
		f.BootstrapSite(cluster.SiteA)
		f.BootstrapSite(cluster.SiteB)
		f.AwaitService()
		_, err := f.clients[0].GetBucket(t.Context(), f.bucket.Name)
		require.ErrorIs(t, err, protocol.ErrNamesLost, "the client that wrote the bucket needs no heartbeat")
		f.Members[cluster.SiteB][0].Table.ExchangeWitness(witness)
		f.requireLossError()

		f.acceptLoss()
		f.BootstrapSite(cluster.SiteA) // the acceptance outlasts the site that took it
		f.Members[cluster.SiteA][0].Table.ExchangeWitness(witness)
		f.AwaitService()
		_, err = f.clients[0].CreateBucket(t.Context(), names.Bucket{Name: f.bucket.Name})
		require.NoError(t, err)
	})
}

func TestConfirmedOldDisksServeNoNameUntilTheOtherSiteReturns(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		member := f.Members[cluster.SiteB][0]
		oldDisk := member.Disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(0, 0))})
		f.writeNames(7)
		witness := protocol.TableWitness{SharedVersion: f.getNodeWitness(cluster.SiteB).SharedVersion}
		f.StopSite(cluster.SiteA)
		member.Stop()
		member.Disk = oldDisk
		member.Start()
		member.Table.ExchangeWitness(witness)
		_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteB], protocol.ConfirmDisks, protocol.Empty{})
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		_, err = f.clients[cluster.SiteB].GetBucket(t.Context(), f.bucket.Name)
		require.ErrorIs(t, err, protocol.ErrNamesLost)

		f.StartSite(cluster.SiteA)
		f.AwaitService()
		f.requireNamesAlone(cluster.SiteB)
	})
}

func TestTableWithoutNamesNeedsNoAcceptance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Pair: tabletest.StartPair(t, rpctest.NewMemoryCluster(t), 1)}
		rollBack := f.snapshotDisks()
		f.snapshotDisks()() // begins an epoch that the snapshot lacks
		f.AwaitService()
		witness := f.getNodeWitness(cluster.SiteB)
		rollBack()
		for range 20 {
			f.Members[cluster.SiteB][0].Table.ExchangeWitness(witness)
			time.Sleep(time.Second)
		}
		f.AwaitService()
	})
}
