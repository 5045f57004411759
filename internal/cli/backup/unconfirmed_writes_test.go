package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// putNames writes names of both home sites concurrently.
func putNames(t *testing.T, client *names.Client, bucket names.Bucket, prefix string) (err error) {
	const nameCount = 16
	results := make(chan error)
	for index := range nameCount {
		go func() {
			results <- client.PutObject(t.Context(), bucket, names.Object{Name: fmt.Sprint(prefix, index)}, names.Condition{})
		}()
	}
	for range nameCount {
		err = errors.Join(err, <-results)
	}
	return err
}

// confirmDisks follows a restart, because no node is a witness of the directories.
func (p directoryPair) confirmDisks() {
	for site := range cluster.Site(2) {
		waittest.WaitUntil(p.t, "the disks are confirmed", func() bool {
			_, err := callDirectory(p.t.Context(), protocol.ConfirmDisks, p.NewDirectoryClients(site)[site], protocol.Empty{})
			return err == nil
		})
	}
}

func TestRestoreRefusesOnlyTheUnconfirmedWritesThatTheirSiteHasLost(t *testing.T) {
	for _, outcome := range []string{"pending", "confirmed", "rolled back"} {
		t.Run(outcome, func(t *testing.T) {
			waittest.RunInVirtualTime(t, func(t *testing.T) {
				p, _, _, bucket := startLoggingPair(t)
				client, snapshots := tabletest.NewClients(p.Pair)[cluster.SiteB], p.snapshotDisks()
				p.StopSite(cluster.SiteA)
				require.Error(t, putNames(t, client, bucket, "unconfirmed"))
				file := p.saveBackup()
				if outcome == "rolled back" {
					p.StopSite(cluster.SiteB)
					p.Members[cluster.SiteB][0].Disk = snapshots[cluster.SiteB]
					p.StartSite(cluster.SiteB)
				}
				if outcome != "pending" {
					p.StartSite(cluster.SiteA)
					p.confirmDisks()
					waittest.WaitUntil(t, "writes succeed", func() bool { return putNames(t, client, bucket, "later") == nil })
				}
				p.replaceDirectories()
				if err := p.restoreBackup(bytes.NewReader(file)); outcome == "rolled back" {
					require.ErrorContains(t, err, problemAbandonedWrites)
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}

const acknowledgedSequence, unconfirmedSequence, unrelatedSequence = 1, 2, 3

// restoreUnconfirmedOverwrite restores a backup in which an unconfirmed write has replaced an acknowledged object. A store has the
// tombstones deletedSequences, and a gateway has queued the discard of queuedSequence.
// With isRolledBack, a rollback has dropped the write, and the gateway has learned that it had no effect.
func restoreUnconfirmedOverwrite(t *testing.T, isRolledBack bool, queuedSequence cluster.Sequence, deletedSequences ...uint32) error {
	const volumeID = 1
	p, gateways, _, bucket := startLoggingPair(t)
	gateways[cluster.SiteB].queuedDiscard.Store(&cluster.NeedleKey{Volume: volumeID, Sequence: queuedSequence})
	client, name := tabletest.NewClients(p.Pair)[cluster.SiteB], "key"
	for protocol.HashTableKey(fmt.Appendf(nil, "%c%s\x00%s", protocol.ObjectRowPrefix, bucket.Name, name)).GetHomeSite() != cluster.SiteB {
		name += "-"
	}
	putObject := func(sequence cluster.Sequence) error {
		id := objectid.ID{Needle: cluster.NeedleKey{Volume: volumeID, Sequence: sequence}, Size: 1}
		return client.PutObject(t.Context(), bucket, names.Object{Name: name, IDs: []objectid.ID{id}}, names.Condition{})
	}
	require.NoError(t, putObject(acknowledgedSequence))
	snapshots := p.snapshotDisks()
	p.StopSite(cluster.SiteA)
	var pending *names.PendingWriteError
	require.ErrorAs(t, putObject(unconfirmedSequence), &pending)
	file := p.saveBackup()
	if isRolledBack {
		p.StopSite(cluster.SiteB)
		p.Members[cluster.SiteB][0].Disk = snapshots[cluster.SiteB]
		p.StartSite(cluster.SiteB)
		p.StartSite(cluster.SiteA)
		p.confirmDisks()
		waittest.WaitUntil(t, "the write is canceled", func() bool {
			hasEffect, err := client.CancelWrite(t.Context(), pending.Write)
			return err == nil && !hasEffect
		})
	}
	endpoint, _ := p.network.StartServer(cluster.SiteB, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.ListStoreVolumes, func(context.Context, protocol.PageRequest) (protocol.ListStoreVolumesResponse, error) {
			volume := protocol.ListedVolume{ID: volumeID, IsRemoved: true, Tombstones: metadata.EncodeBitmap(roaring.BitmapOf(append(deletedSequences, 0)...))}
			return protocol.ListStoreVolumesResponse{Volumes: []protocol.ListedVolume{volume}}, nil
		})
	})
	p.replaceDirectories()
	_, err := Restore(t.Context(), RestoreOptions{
		Lost: p.newClient(cluster.SiteB, cluster.SiteB), Target: p.newClient(cluster.SiteB, cluster.SiteA),
		File: bytes.NewReader(file), AddedStores: []Store{{Name: "store", Endpoint: endpoint}},
	})
	return err
}

func TestRestoreRefusesAnUnconfirmedWriteWhoseObjectIsDiscarded(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		require.ErrorContains(t, restoreUnconfirmedOverwrite(t, true, unrelatedSequence, unconfirmedSequence), problemAbandonedWrites)
	})
}

func TestRestoreAcceptsAnUnconfirmedWriteWhoseReplacedObjectIsDeleted(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		require.NoError(t, restoreUnconfirmedOverwrite(t, false, unrelatedSequence, acknowledgedSequence))
	})
}

func TestRestoreRefusesACanceledWriteWhoseDiscardHasReachedNoStore(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		require.ErrorContains(t, restoreUnconfirmedOverwrite(t, true, unconfirmedSequence), problemAbandonedWrites)
	})
}

func TestOnlyARebuildOfItsOwnSiteAbandonsTheWritesOfABackup(t *testing.T) {
	rows := []protocol.TableRow{{KeyDigest: []byte("digest"), Version: 1, HashRange: uint16(cluster.SiteB)}}
	for name, test := range map[string]struct {
		header   Header
		expected bool
	}{
		"unconfirmed write":            {Header{unconfirmedRows: map[string][]protocol.TableRow{"": rows}}, true},
		"outage without writes":        {Header{unconfirmedRows: map[string][]protocol.TableRow{"": nil}, UnlistedSite: new(cluster.SiteA)}, false},
		"outage, earlier build":        {Header{UnlistedSite: new(cluster.SiteA)}, true},
		"both sites up, earlier build": {Header{}, false},
	} {
		test.header.Keys = []cluster.Key{cluster.GenerateKey(cluster.SiteA), cluster.GenerateKey(cluster.SiteB)}
		writes := newUnconfirmedWrites(test.header.unconfirmedRows[""])
		require.False(t, writes.mayBeAbandoned(test.header, append(test.header.Keys, cluster.GenerateKey(cluster.SiteA))), name)
		require.Equal(t, test.expected, writes.mayBeAbandoned(test.header, append(test.header.Keys, cluster.GenerateKey(cluster.SiteB))), name)
	}
}
