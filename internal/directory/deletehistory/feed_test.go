package deletehistory

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// feedFixture is both directories and one consumer.
type feedFixture struct {
	t           *testing.T
	sites       [2]*statetest.Machine
	key         cluster.Key
	deleteCount int
	// forwardCount counts the pages for which a late site asked the other.
	forwardCount int
	keySeed      byte
	request      protocol.DeleteFeedRequest
	objects      *memoryStore
	archives     *Archives
	indexes      [2]FeedIndex
}

func newFeedFixture(t *testing.T) *feedFixture {
	f := &feedFixture{t: t, keySeed: 2, objects: &memoryStore{contents: map[string][]byte{}, volume: 9}}
	f.archives = &Archives{Store: f.objects}
	f.sites[0], f.sites[1] = statetest.NewPair(t)
	for _, site := range f.sites {
		site.MustApply(state.NewBeginEpoch())
	}
	f.key = f.sites[0].MustGetMeta().Keys[0]
	return f
}

func (f *feedFixture) deleteObjects(site, count int, tenant cluster.TenantID) (texts []string) {
	var ids []objectid.ID
	signer := objectid.NewSigner(f.key)
	for range count {
		f.deleteCount++
		id := objectid.ID{Needle: cluster.NeedleKey{Volume: cluster.NewVolumeID(f.key.GetIncarnation(), 1), Sequence: cluster.Sequence(f.deleteCount)}, MediaCode: 1, Tenant: tenant}
		ids, texts = append(ids, id), append(texts, signer.Sign(id).String())
	}
	f.sites[site].MustApply(state.DeleteNeedles{Requests: []metadata.DeleteRequest{{IDs: objectid.AppendUnsigned(nil, ids...)}}, WallUnixMilli: f.sites[site].Now.UnixMilli()})
	return texts
}

func (f *feedFixture) trimHistory(site int, maxBytes int64) {
	f.sites[site].MustApply(state.TrimHistory{MaxBytes: maxBytes, MaxDroppedBytes: math.MaxInt64})
}

// rebuildSite loses the site's outbox.
func (f *feedFixture) rebuildSite(site int) {
	f.keySeed, f.indexes[site] = f.keySeed+1, FeedIndex{}
	f.sites[site] = statetest.NewMachine(f.t, cluster.Site(site), f.keySeed)
	f.sites[site].Now = f.sites[1-site].Now
	f.sites[site].MustApply(state.NewBeginEpoch())
	f.sites[1-site].SendScan(f.sites[site], 200)
}

// readFeed returns the IDs up to the end of the feed, or up to a gap.
func (f *feedFixture) readFeed(site int) (ids []string, hasGap bool) {
	for {
		page, err := ReadFeedPage(f.t.Context(), f.sites[site].View, f.archives, &f.indexes[site], f.request)
		if errcode.GetCode(err) == errcode.LinkDown { // as a gateway does
			page, err = ReadFeedPage(f.t.Context(), f.sites[1-site].View, f.archives, &f.indexes[1-site], f.request)
			f.forwardCount++
		}
		if errcode.GetCode(err) == errcode.Conflict {
			return ids, true
		}
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, len(page.Deletes), 2*feedPageIDCount)
		for _, deleted := range page.Deletes {
			ids = append(ids, deleted.ID)
		}
		if f.request.Cursor = page.Cursor; !page.HasMore {
			return ids, false
		}
	}
}

func (f *feedFixture) requireFeed(site int, expected ...string) {
	f.t.Helper()
	ids, hasGap := f.readFeed(site)
	require.False(f.t, hasGap)
	require.Equal(f.t, expected, ids)
}

func (f *feedFixture) requireGap(site int) {
	f.t.Helper()
	_, hasGap := f.readFeed(site)
	require.True(f.t, hasGap)
	f.request.Cursor = protocol.LatestFeedCursor
	f.requireFeed(site)
}

func TestFeedSplitsALargeRecordAndSelectsATenant(t *testing.T) {
	f := newFeedFixture(t)
	f.request.Tenant = new(cluster.TenantID(7))
	f.deleteObjects(0, feedPageIDCount+1, 0)
	f.requireFeed(0, f.deleteObjects(0, 2*feedPageIDCount+1, 7)...)
	f.sites[0].SendOutbox(f.sites[1])
	f.requireFeed(1)
}

func TestFeedReportsOnlyTrimsAndLossesAfterTheCursor(t *testing.T) {
	f := newFeedFixture(t)
	f.requireFeed(0, f.deleteObjects(0, 1, 0)...)
	f.trimHistory(0, 0)
	f.requireFeed(0, f.deleteObjects(0, 1, 0)...)

	f.deleteObjects(0, 1, 0)
	f.trimHistory(0, 0)
	f.requireGap(0)
	for range 2 { // within one millisecond
		f.sites[0].MustApply(state.DeleteNeedles{LacksRequests: true, WallUnixMilli: f.sites[0].Now.UnixMilli()})
		f.requireGap(0)
	}
	f.request.Cursor = ""
	f.requireFeed(0, f.deleteObjects(0, 1, 0)...)
}

func TestFeedRefusesForeignCursors(t *testing.T) {
	f := newFeedFixture(t)
	for _, cursor := range []string{"?", "abcd", feedCursor{}.encodeCursor(cluster.Key{Secret: [32]byte{99}})} {
		_, err := ReadFeedPage(f.t.Context(), f.sites[0].View, f.archives, &FeedIndex{}, protocol.DeleteFeedRequest{Cursor: cursor})
		require.Equal(t, errcode.Invalid, errcode.GetCode(err), cursor)
	}
}

// After each read, the consumer must have received every delete that the site has, or have met a gap since the delete.
func TestSimulatedFeedNeverSkipsADelete(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random, hasLosses := newFeedFixture(t), rand.New(rand.NewPCG(seed, 0)), seed%4 > 0
			// undelivered says which sites have each delete.
			undelivered := map[string]*[2]bool{}
			f.requireFeed(0)
			for range 150 {
				site := random.IntN(2)
				f.sites[site].Now = f.sites[site].Now.Add(time.Duration(random.IntN(5)-1) * time.Second)
				switch step := random.IntN(25); {
				case step < 7:
					undelivered[f.deleteObjects(site, 1, 0)[0]] = &[2]bool{site == 0, site == 1}
				case step < 10:
					f.sites[site].SendOutbox(f.sites[1-site])
					for _, sites := range undelivered {
						sites[1-site] = sites[1-site] || sites[site]
					}
				case step < 11:
					f.sites[site].MustApply(state.NewBeginEpoch())
				case step < 12 && hasLosses:
					f.trimHistory(site, random.Int64N(500))
				case step < 13 && hasLosses:
					f.rebuildSite(site)
					for _, sites := range undelivered {
						sites[site] = sites[1-site]
					}
				case step >= 22:
					if seed%8 < 6 {
						f.archiveOldest(site)
					}
				default:
					forwardCount := f.forwardCount
					ids, hasGap := f.readFeed(site)
					if f.forwardCount != forwardCount {
						site = 1 - site
					}
					for _, id := range ids {
						delete(undelivered, id)
					}
					if hasGap {
						require.True(t, hasLosses, "gap without a trim or a rebuild")
						f.requireGap(site)
						clear(undelivered)
					}
					for id, sites := range undelivered {
						require.False(t, sites[site], "site %d has skipped %s", site, id)
					}
				}
			}
		})
	}
}

func TestLateSiteReportsNoGapAfterAnElection(t *testing.T) {
	f := newFeedFixture(t)
	f.deleteObjects(0, 1, 0)
	f.sites[0].SendOutbox(f.sites[1])
	f.sites[0].MustApply(state.NewBeginEpoch())
	f.deleteObjects(0, 1, 0)
	f.request.Cursor = protocol.LatestFeedCursor
	f.requireFeed(0)
	_, err := ReadFeedPage(f.t.Context(), f.sites[1].View, f.archives, &FeedIndex{}, f.request)
	require.Equal(t, errcode.LinkDown, errcode.GetCode(err))
	f.sites[0].SendOutbox(f.sites[1])
	f.requireFeed(1, f.deleteObjects(1, 1, 0)...)
}
