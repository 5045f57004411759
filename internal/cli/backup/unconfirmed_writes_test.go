package backup

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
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
					for site := range cluster.Site(2) { // no node is a witness of the directories
						waittest.WaitUntil(t, "the disks are confirmed", func() bool {
							_, err := callDirectory(t.Context(), protocol.ConfirmDisks, p.NewDirectoryClients(site)[site], protocol.Empty{})
							return err == nil
						})
					}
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

func TestOnlyARebuildOfItsOwnSiteAbandonsTheWritesOfABackup(t *testing.T) {
	rows := []protocol.TableRow{{KeyDigest: []byte("digest"), Version: 1, HashRange: uint16(cluster.SiteB)}}
	for name, test := range map[string]struct {
		header   Header
		expected bool
	}{
		"unconfirmed write":            {Header{listsUnconfirmedRows: true, unconfirmedRows: rows}, true},
		"outage without writes":        {Header{listsUnconfirmedRows: true, UnlistedSite: new(cluster.SiteA)}, false},
		"outage, earlier build":        {Header{UnlistedSite: new(cluster.SiteA)}, true},
		"both sites up, earlier build": {Header{}, false},
	} {
		test.header.Keys = []cluster.Key{cluster.GenerateKey(cluster.SiteA), cluster.GenerateKey(cluster.SiteB)}
		writes := newUnconfirmedWrites(test.header)
		require.False(t, writes.mayBeAbandoned(test.header, append(test.header.Keys, cluster.GenerateKey(cluster.SiteA))), name)
		require.Equal(t, test.expected, writes.mayBeAbandoned(test.header, append(test.header.Keys, cluster.GenerateKey(cluster.SiteB))), name)
	}
}
