package table_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// trimDuration covers the confirmations and two passes of runWithTrimming.
const trimDuration = 20 * time.Second

func runWithTrimming(t *testing.T, run func(*testing.T, *fixture)) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.Config.TrimInterval = units.Duration(5 * time.Second)
		f.restartSites()
		waittest.WaitUntil(t, "cluster version 6 is committed", func() bool {
			return min(f.Members[0][0].Table.GetClusterVersion(), f.Members[1][0].Table.GetClusterVersion()) >= cluster.Version6
		})
		run(t, f)
	})
}

// hasTombstone reads the group as a backup does, which suspends its trimming.
func (f *fixture) hasTombstone(site cluster.Site, key []byte) bool {
	for scan := (protocol.RangeScan{}); ; {
		page, err := rpc.CallDirectory(f.t.Context(), f.NewMemberClient(site), protocol.ScanTableRange, scan)
		require.NoError(f.t, err)
		if slices.ContainsFunc(page.Rows, func(row protocol.TableRow) bool {
			return slices.Equal(row.KeyDigest, state.GetKeyDigest(protocol.TableRow{Key: key}))
		}) {
			return true
		} else if scan.Position = page.End; len(page.End) == 0 {
			return false
		}
	}
}

func TestGroupOnOldDisksDeletesTheNamesWhoseTombstonesAreTrimmed(t *testing.T) {
	runWithTrimming(t, func(t *testing.T, f *fixture) {
		f.writeNames(7)
		oldDisk := f.cloneDisk(cluster.SiteB)
		f.writeNames(2)
		require.NoError(t, f.clients[0].DeleteObject(t.Context(), f.bucket, "name-149", names.Condition{}), "the highest version is a tombstone's")
		delete(f.expectedETags, "name-149")
		time.Sleep(trimDuration)
		for site := range cluster.Site(2) {
			require.False(t, f.hasTombstone(site, tabletest.MakeObjectKey(f.bucket.Name, "name-2")))
		}
		f.restartOnDisk(cluster.SiteB, oldDisk)
		f.AwaitService()
		f.requireNamesAlone(cluster.SiteB)
	})
}

func TestCurrentDisksIgnoreTheTrimmedNamesOfAnOutdatedPeer(t *testing.T) {
	runWithTrimming(t, func(_ *testing.T, f *fixture) {
		f.writeNames(7)
		oldDisk := f.cloneDisk(cluster.SiteA)
		f.writeNames(2)
		time.Sleep(trimDuration)
		defer f.presentWitness(cluster.SiteA, f.getNodeWitness(cluster.SiteA))()
		f.StopSite(cluster.SiteB)
		currentDisk := f.restartOnDisk(cluster.SiteA, oldDisk)
		f.BootstrapSite(cluster.SiteB)
		f.requireLossError()
		f.restartOnDisk(cluster.SiteA, currentDisk)
		f.requireNamesInEachSite()
	})
}

func TestTombstoneStaysWhileThePeerLacksItOrALaterWriteNeedsIt(t *testing.T) {
	runWithTrimming(t, func(t *testing.T, f *fixture) {
		ctx, client := t.Context(), f.clients[cluster.SiteA]
		migrated, err := client.CreateBucket(ctx, names.Bucket{Name: "migrated", Source: &names.Source{ID: 1}})
		require.NoError(t, err)
		for _, bucket := range []names.Bucket{f.bucket, migrated} {
			require.NoError(t, client.PutObject(ctx, bucket, names.Object{Name: "key"}, names.Condition{}))
			require.NoError(t, client.DeleteObject(ctx, bucket, "key", names.Condition{}))
		}
		upload, err := client.CreateUpload(ctx, f.bucket, "aborted", nil, names.Properties{})
		require.NoError(t, err)
		require.NoError(t, client.PutPart(ctx, f.bucket, upload.Name, upload.ID, names.Part{Number: 1, ID: newPartID(1)}))
		require.NoError(t, client.AbortUpload(ctx, f.bucket, upload.Name, upload.ID))
		base := f.writeInSiteA(protocol.WriteBase{}, protocol.TableWrite{})
		f.writeInSiteA(base, protocol.TableWrite{Rows: []protocol.TableRow{{Key: []byte("unconfirmed")}}})
		time.Sleep(trimDuration)

		f.StopSite(cluster.SiteB)
		deletion := protocol.TableWrite{ID: protocol.WriteID{Base: base, Nonce: [16]byte{0xff}}, Rows: []protocol.TableRow{{Key: []byte("unconfirmed"), IsDeleted: true}}}
		_, err = rpc.CallDirectory(ctx, f.directories[cluster.SiteA], protocol.WriteTable, deletion)
		require.Error(t, err)
		time.Sleep(trimDuration)
		require.True(t, f.hasTombstone(cluster.SiteA, []byte("unconfirmed")))
		require.False(t, f.hasTombstone(cluster.SiteA, tabletest.MakeObjectKey(f.bucket.Name, "key")))
		require.True(t, f.hasTombstone(cluster.SiteA, tabletest.MakeObjectKey(migrated.Name, "key")))
		require.True(t, f.hasTombstone(cluster.SiteA, append(binary.BigEndian.AppendUint64([]byte("u"), f.bucket.ID), "aborted\x00"...)), "of the upload group")
	})
}

// returnCurrentDiskAfterATrim loses the writes of lostNames in both sites without notice, and deletes "deleted after it".
func (f *fixture) returnCurrentDiskAfterATrim(isRebuilt bool, lostNames ...string) {
	writeNames := func(putNames, deletedNames []string) {
		client := tabletest.NewClients(f.Pair)[cluster.SiteA] // has seen no lost write
		for _, name := range putNames {
			require.NoError(f.t, client.PutObject(f.t.Context(), f.bucket, names.Object{Name: name, ETag: name}, names.Condition{}))
			f.expectedETags[name] = name
		}
		for _, name := range deletedNames {
			require.NoError(f.t, client.DeleteObject(f.t.Context(), f.bucket, name, names.Condition{}))
			delete(f.expectedETags, name)
		}
		time.Sleep(trimDuration)
	}
	writeNames([]string{"kept", "deleted before the loss", "deleted after it"}, nil)
	oldDisks := [2]*vfs.MemFS{f.cloneDisk(cluster.SiteA), f.cloneDisk(cluster.SiteB)}
	writeNames(lostNames, []string{"deleted before the loss"})
	f.StopSite(cluster.SiteB)
	currentDisk := f.restartOnDisk(cluster.SiteA, oldDisks[cluster.SiteA])
	f.restartOnDisk(cluster.SiteB, oldDisks[cluster.SiteB])
	if f.AwaitService(); isRebuilt {
		f.BootstrapSite(cluster.SiteB)
		f.AwaitService()
	}
	writeNames([]string{"later-1", "later-2", "later-3"}, []string{"deleted after it"})
	require.False(f.t, f.hasTombstone(cluster.SiteB, tabletest.MakeObjectKey(f.bucket.Name, "deleted after it")))

	f.restartOnDisk(cluster.SiteA, currentDisk)
	f.requireLossError()
	f.acceptLoss()
}

func TestCurrentDisksKeepTheirWritesAfterAnUnnoticedLossAndATrim(t *testing.T) {
	for name, isRebuilt := range map[string]bool{"other site rolled back": false, "other site rebuilt": true} {
		t.Run(name, func(t *testing.T) {
			runWithTrimming(t, func(t *testing.T, f *fixture) {
				f.returnCurrentDiskAfterATrim(isRebuilt, "lost-1", "lost-2", "lost-3")
				f.requireNamesInEachSite()
			})
		})
	}
}

func TestCurrentDisksReviveNoNameThatWasDeletedAfterAnUnnoticedLoss(t *testing.T) {
	runWithTrimming(t, func(t *testing.T, f *fixture) {
		f.returnCurrentDiskAfterATrim(false, "deleted after it", "lost")
		f.AwaitService()
		page, err := f.clients[cluster.SiteA].ListObjects(t.Context(), f.bucket, names.ListQuery{Prefix: "deleted", Limit: names.MaxPageSize})
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "returning-disks-revive-trimmed-name", func(t require.TestingT) { require.Empty(t, page.Items) })
	})
}
