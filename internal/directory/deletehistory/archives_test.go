package deletehistory

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

type memoryStore struct {
	contents               map[string][]byte
	volume                 cluster.VolumeID
	storedCount, readCount int
	readErr                error
}

func (s *memoryStore) StoreObject(_ context.Context, content []byte, _ time.Duration) (string, error) {
	s.storedCount++
	id := objectid.ID{Needle: cluster.NeedleKey{Volume: s.volume, Sequence: cluster.Sequence(s.storedCount)}, MediaCode: objectid.NamedMediaCode}.FormatUnsigned()
	s.contents[id] = content
	return id, nil
}

func (s *memoryStore) ReadObject(_ context.Context, id string) ([]byte, error) {
	s.readCount++
	return s.contents[id], s.readErr
}

// archiveOldest reports whether the site had a record to archive.
func (f *feedFixture) archiveOldest(site int) bool {
	records, err := readOldestRecords(f.sites[site].View)
	require.NoError(f.t, err)
	if len(records) > 0 {
		command, err := f.archives.storeRecords(f.t.Context(), records)
		require.NoError(f.t, err)
		f.sites[site].MustApply(command)
	}
	return len(records) > 0
}

func (f *feedFixture) archiveAll(site int) {
	for f.archiveOldest(site) {
		require.Less(f.t, f.objects.storedCount, 1000)
	}
	summary, err := f.sites[site].GetHistorySummary()
	require.NoError(f.t, err)
	require.Zero(f.t, summary.ByteCount)
}

// searchHistory returns the distinct matches, and calls betweenPages after each page.
func (f *feedFixture) searchHistory(site int, search protocol.HistorySearch, betweenPages func()) (ids []string, problem string) {
	for hasMore := true; hasMore; hasMore = search.Cursor != "" {
		page, err := SearchPage(f.t.Context(), f.sites[site].View, f.archives, search, f.sites[site].Now)
		require.NoError(f.t, err)
		ids, problem, search.Cursor = append(ids, page.IDs...), problem+page.Problem, page.Next
		betweenPages()
	}
	return slices.Compact(slices.Sorted(slices.Values(ids))), problem
}

func (f *feedFixture) requireSearch(site int, search protocol.HistorySearch, expected []string) {
	f.t.Helper()
	ids, problem := f.searchHistory(site, search, func() {})
	require.Empty(f.t, problem)
	require.Equal(f.t, slices.Sorted(slices.Values(expected)), ids)
}

var searchOfAll = protocol.HistorySearch{BeforeUnixMilli: math.MaxInt64}

func TestSearchAndFeedReturnArchivedDeletesInBothSitesAndAfterARebuild(t *testing.T) {
	f := newFeedFixture(t)
	var expected []string
	for round := range 6 {
		expected = append(expected, f.deleteObjects(0, 1500, 0)...)
		f.sites[0].Now = f.sites[0].Now.Add(time.Hour)
		if f.sites[0].SendOutbox(f.sites[1]); round == 4 {
			f.archiveAll(0)
		}
	}
	f.requireSearch(0, searchOfAll, expected)
	start := f.sites[0].Now.Add(-5 * time.Hour)
	f.requireSearch(0, protocol.HistorySearch{SinceUnixMilli: start.UnixMilli(), BeforeUnixMilli: start.Add(time.Hour).UnixMilli()}, expected[1500:3000])
	f.requireFeed(0, expected...)
	f.rebuildSite(1)
	f.requireFeed(1)
	f.request.Cursor = ""
	f.requireFeed(1, expected...)
	f.requireSearch(1, searchOfAll, expected)
}

func TestSearchFindsRecordsThatAreArchivedBetweenItsPages(t *testing.T) {
	f := newFeedFixture(t)
	var expected []string
	for range 4 {
		expected = append(expected, f.deleteObjects(0, pageBytes/20, 0)...)
	}
	ids, _ := f.searchHistory(0, searchOfAll, func() { f.archiveAll(0) })
	require.Equal(t, slices.Sorted(slices.Values(expected)), ids)
}

func TestScanThatArchivingOvertakesLosesNoDelete(t *testing.T) {
	for pageCount := range 8 {
		f := newFeedFixture(t)
		var expected []string
		for range 10 {
			expected = append(expected, f.deleteObjects(0, 1, 0)...)
		}
		f.sites[1] = statetest.NewMachine(t, cluster.SiteB, 3)
		for range pageCount {
			f.sites[0].SendScanPage(f.sites[1], 150)
		}
		expected = append(expected, f.deleteObjects(0, 1, 0)...)
		f.archiveAll(0)
		f.sites[0].SendScan(f.sites[1], 150)
		f.sites[0].SendOutbox(f.sites[1])
		f.requireFeed(1, expected...)
		f.requireSearch(1, searchOfAll, expected)
	}
}

// The scan's archive ends beyond its head, and the rebuilt site uses that position again.
func TestImportedArchiveHidesNoLaterRecordOfItsPositions(t *testing.T) {
	f := newFeedFixture(t)
	expected := f.deleteObjects(0, 1, 0)
	for sequence := range cluster.Sequence(2) { // they follow the records in a scan
		id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: sequence}, MediaCode: 1}
		f.sites[0].MustApply(state.DeleteNeedles{CopyLinks: []metadata.CopyLink{{Object: id.Needle, CopyID: id.FormatUnsigned()}}})
	}
	f.sites[1] = statetest.NewMachine(t, cluster.SiteB, 9)
	f.sites[0].SendScanPage(f.sites[1], 1)
	f.deleteObjects(0, 1, 0)
	f.archiveAll(0)
	f.sites[0].SendScan(f.sites[1], 1)
	f.rebuildSite(0)
	expected = append(expected, f.deleteObjects(0, 1, 0)...)
	f.archiveAll(0)
	f.requireFeed(0, expected...)
}

func TestRepeatedPushOfArchivedRecordsIsNoLoss(t *testing.T) {
	f := newFeedFixture(t)
	f.requireFeed(1)
	expected := f.deleteObjects(0, 1, 0)
	records, _, err := f.sites[0].ReadOutbox(0, math.MaxInt)
	require.NoError(t, err)
	for range 2 {
		f.sites[1].MustApply(state.ImportSyncRecords{Sender: f.sites[0].MustGetMeta().GetIdentity(), SyncRecords: records})
		f.archiveAll(1)
	}
	f.requireFeed(1, expected...)
}

// A rolled-back site has used a position again, and either site has archived its own record of that position.
func TestArchiveOfAnotherBranchMakesTheFeedReportAGap(t *testing.T) {
	for archivingSite := range 2 {
		f := newFeedFixture(t)
		lost := f.deleteObjects(0, 1, 0)
		f.sites[0].SendOutbox(f.sites[1])
		f.sites[0], _ = statetest.NewPair(t)
		f.sites[0].MustApply(state.NewBeginEpoch())
		kept := append(f.deleteObjects(0, 1, 0), f.deleteObjects(0, 1, 0)...)
		f.requireFeed(0, kept...)
		f.archiveAll(archivingSite)
		f.sites[0].MustApply(state.RotateIncarnation{Previous: f.key.GetIncarnation(), Key: cluster.Key{Secret: [32]byte{7}}})
		f.sites[1].SendScan(f.sites[0], 200)
		f.requireGap(0)
		f.requireSearch(0, searchOfAll, append(lost, kept...))
	}
}

func TestFeedReadsOnlyTheArchivesOfItsTenant(t *testing.T) {
	f := newFeedFixture(t)
	f.request.Tenant = new(cluster.TenantID(7))
	for range 20 {
		f.deleteObjects(0, 500, 0)
		f.archiveAll(0)
	}
	expected := f.deleteObjects(0, 1, 7)
	f.archiveAll(0)
	page, err := ReadFeedPage(t.Context(), f.sites[0].View, f.archives, &FeedIndex{}, f.request)
	require.NoError(t, err)
	require.Equal(t, []protocol.FeedDelete{{ID: expected[0], DeletedUnix: f.sites[0].Now.Unix()}}, page.Deletes)
	require.Equal(t, 1, f.objects.readCount)
}

func TestUnreadableArchiveIsNeverTakenForAnEmptyOne(t *testing.T) {
	f := newFeedFixture(t)
	f.requireFeed(0)
	f.deleteObjects(0, 1, 0)
	f.archiveAll(0)
	f.objects.readErr = errcode.Errorf(errcode.LinkDown, "injected failure")
	_, err := ReadFeedPage(t.Context(), f.sites[0].View, f.archives, &FeedIndex{}, f.request)
	require.Equal(t, errcode.Unavailable, errcode.GetCode(err))
	_, err = SearchPage(t.Context(), f.sites[0].View, f.archives, searchOfAll, f.sites[0].Now)
	require.Equal(t, errcode.Unavailable, errcode.GetCode(err))

	f.objects.readErr = errcode.ErrDeleted
	_, problem := f.searchHistory(0, searchOfAll, func() {})
	require.Contains(t, problem, "has expired or is lost")
	f.requireGap(0)
}

func TestDroppedArchivesMoveTheStartOfTheHistory(t *testing.T) {
	f := newFeedFixture(t)
	f.requireFeed(0)
	early := f.request
	f.requireFeed(0, f.deleteObjects(0, 1, 0)...)
	f.archiveAll(0)
	f.sites[0].Now = f.sites[0].Now.Add(time.Hour)
	f.sites[0].MustApply(state.DropHistoryArchives{BeforeUnixMilli: f.sites[0].Now.UnixMilli()})
	f.sites[0].MustApply(state.NewBeginEpoch())
	expected := f.deleteObjects(0, 1, 0)
	f.requireFeed(0, expected...)
	ids, problem := f.searchHistory(0, searchOfAll, func() {})
	require.Equal(t, expected, ids)
	require.Contains(t, problem, "incomplete")
	f.request = early
	f.requireGap(0)
}

func TestAcceptedLossOfAnArchiveIsReportedAsAGap(t *testing.T) {
	f := newFeedFixture(t)
	f.objects.volume = f.sites[0].MustApply(state.CreateVolume{}).Volume
	f.requireFeed(0)
	f.deleteObjects(0, 1, 0)
	f.archiveAll(0)
	acceptLoss := func(sequence uint32) {
		f.sites[0].MustApply(state.SealVolume{Volume: f.objects.volume, FinalLength: new(cluster.Sequence(2)), AcceptedLoss: metadata.NewNeedleSet(roaring.BitmapOf(sequence))})
	}
	f.objects.readErr = errcode.Errorf(errcode.Unavailable, "injected failure")
	acceptLoss(0)
	_, err := ReadFeedPage(t.Context(), f.sites[0].View, f.archives, &FeedIndex{}, f.request)
	require.Equal(t, errcode.Unavailable, errcode.GetCode(err), "the loss of another needle")

	acceptLoss(1)
	f.requireGap(0)
	_, problem := f.searchHistory(0, searchOfAll, func() {})
	require.Contains(t, problem, "is lost")
}
