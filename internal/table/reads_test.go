package table_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestReadEndsEarlyIfOnlyTheUnreachableSiteCouldServeIt(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		f.StopSite(cluster.SiteB)
		// The nodes' mark reveals a rollback, so the group waits for a merge.
		witness := f.getNodeWitness(cluster.SiteA)
		witness.Mark.Epoch++
		f.Members[cluster.SiteA][0].ExchangeWitness(witness)
		time.Sleep(5 * time.Second)
		startedAt := time.Now()
		_, err := f.clients[cluster.SiteA].GetBucket(t.Context(), f.bucket.Name)
		require.ErrorContains(t, err, "has not merged")
		require.LessOrEqual(t, time.Since(startedAt), 2*time.Second)
	})
}

func TestEveryMemberWithholdsOnlyUnconfirmedWritesUntilTheLinkIsDown(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		base := f.writeInSiteA(protocol.WriteBase{}, protocol.TableWrite{})
		for _, key := range []string{"confirmed", "deleted", "replaced"} {
			f.writeInSiteA(base, newBinding(key, newPartID(1)))
		}
		var requests sync.WaitGroup
		f.stopConcurrently(f.Members[cluster.SiteB])
		write := newBinding("replaced", newContentID(2, 2))
		write.Rows = append(write.Rows, protocol.TableRow{Key: []byte("deleted"), IsDeleted: true})
		requests.Go(func() { f.writeInSiteA(base, write) })
		time.Sleep(100 * time.Millisecond)
		members := f.directories[cluster.SiteA]
		for _, member := range members.ListMembers() {
			for key, expectsWait := range map[string]bool{"confirmed": false, "absent": false, "deleted": true, "replaced": true} {
				for _, read := range []protocol.TableRead{{Keys: [][]byte{[]byte(key)}}, {Scan: &protocol.TableScan{Prefix: []byte(key[:3]), Limit: 1}}} {
					requests.Go(func() {
						read.Ranges = protocol.AllHashRanges
						startedAt := time.Now()
						_, err := rpc.Call(t.Context(), members.Client, member, protocol.ReadTable, read)
						assert.NoError(t, err)
						assert.Equal(t, expectsWait, time.Since(startedAt) > 200*time.Millisecond, "key %q at %s", key, member.Address)
						assert.LessOrEqual(t, time.Since(startedAt), pair.LinkTimeout)
					})
				}
			}
		}
		requests.Wait()
	})
}

// startUnconfirmedOverwrite replaces the ID of "key" in site a after stopMembers, and returns its reader for each site.
func (f *fixture) startUnconfirmedOverwrite(stopMembers func()) (readIDs func(cluster.Site) ([]string, error)) {
	base := f.writeInSiteA(protocol.WriteBase{}, protocol.TableWrite{})
	f.writeInSiteA(base, newBinding("key", newContentID(1, 1)))
	stopMembers()
	go f.writeInSiteA(base, newBinding("key", newContentID(2, 2)))
	time.Sleep(100 * time.Millisecond)
	return func(site cluster.Site) ([]string, error) {
		response, err := rpc.CallDirectory(f.t.Context(), f.directories[site], protocol.ReadTable, protocol.TableRead{Ranges: protocol.AllHashRanges, Keys: [][]byte{[]byte("key")}})
		if err != nil {
			return nil, err
		}
		return response.Rows[0].ObjectIDs, nil
	}
}

func TestReadIsWithheldWhileTheOtherSiteElectsALeader(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		// The members answer again before pair.LinkTimeout, and usually confirm the write only after it.
		readIDs := f.startUnconfirmedOverwrite(func() { f.stopConcurrently(f.Members[cluster.SiteB]) })
		time.Sleep(800 * time.Millisecond)
		f.StartSite(cluster.SiteB)
		firstIDs, err := readIDs(cluster.SiteA)
		require.NoError(t, err)
		require.Equal(t, []string{newContentID(2, 2).String()}, firstIDs)
		f.StopSite(cluster.SiteA)
		_, err = rpc.CallDirectory(t.Context(), f.directories[cluster.SiteB], protocol.ConfirmDisks, protocol.Empty{})
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		secondIDs, err := readIDs(cluster.SiteB)
		require.NoError(t, err)
		require.Equal(t, firstIDs, secondIDs)
	})
}

func TestReadIsNotWithheldForAMinorityOfTheOtherSite(t *testing.T) {
	runWithPair(t, 3, func(t *testing.T, f *fixture) {
		readIDs := f.startUnconfirmedOverwrite(func() { f.stopConcurrently(f.Members[cluster.SiteB][1:]) })
		startedAt := time.Now()
		_, err := readIDs(cluster.SiteA)
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startedAt), pair.LinkTimeout)
	})
}

func (f *fixture) stopConcurrently(members []*tabletest.Member) {
	var stops sync.WaitGroup
	for _, member := range members {
		stops.Go(member.Stop)
	}
	stops.Wait()
}

func TestReadDoesNotMissWhatAnEarlierReadReturned(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		readIDs := func(site cluster.Site) ([]string, error) {
			response, err := rpc.CallDirectory(t.Context(), f.directories[site], protocol.ReadTable, protocol.TableRead{Ranges: protocol.AllHashRanges, Keys: [][]byte{[]byte("key")}})
			if err != nil {
				return nil, err
			}
			return response.Rows[0].ObjectIDs, nil
		}
		base := f.writeInSiteA(protocol.WriteBase{}, protocol.TableWrite{})
		f.writeInSiteA(base, newBinding("key", newPartID(1)))
		f.StopSite(cluster.SiteB)
		f.writeInSiteA(base, newBinding("key", newPartID(2)))
		firstIDs, firstErr := readIDs(cluster.SiteA)
		f.StopSite(cluster.SiteA)
		f.StartSite(cluster.SiteB)
		_, err := rpc.CallDirectory(t.Context(), f.directories[cluster.SiteB], protocol.ConfirmDisks, protocol.Empty{})
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		secondIDs, secondErr := readIDs(cluster.SiteB)
		require.NoError(t, secondErr)
		knownbug.ExpectFailure(t, "s3-read-misses-earlier-read", func(t require.TestingT) {
			if firstErr == nil { // a refusal is correct too
				require.Equal(t, firstIDs, secondIDs)
			}
		})
	})
}
