package deletehistory

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// feedPageIDCount bounds the entries that a page takes from each site.
const feedPageIDCount = 2000

// An archive that a page reads or skips counts as that many of its IDs.
const (
	readArchiveIDCount    = feedPageIDCount / 4
	skippedArchiveIDCount = 4
)

// minRangeIDCount is the least that a metadata.UploadRange counts as, since the gateway makes calls for each.
const minRangeIDCount = 16

var errFeedGap = errcode.Errorf(errcode.Conflict, "deletes after the cursor may be missing, because of a restore, a rollback, a rebuild or the limits of the delete history; "+
	"get a new cursor with cursor="+protocol.LatestFeedCursor+", then purge everything")

var errFeedLate = errcode.Errorf(errcode.LinkDown, "the cursor is ahead of the deletes that this site has received from the other")

// ReadFeed serves protocol.ReadDeleteFeed.
func (s Service) ReadFeed(ctx context.Context, request protocol.DeleteFeedRequest) (page protocol.DeleteFeedPage, err error) {
	if _, err := s.State.AwaitImportedBarrier(ctx); err != nil {
		return page, err
	}
	err = s.State.View(func(view state.View) (err error) {
		page, err = ReadFeedPage(ctx, view, s.Archives, s.Index, request)
		return err
	})
	return page, err
}

// feedReader builds one page. See journal/decisions/directory/delete-feed.md.
type feedReader struct {
	ctx      context.Context
	view     state.View
	archives *Archives
	index    *FeedIndex
	request  protocol.DeleteFeedRequest
	signers  signerSet
	page     protocol.DeleteFeedPage
	// freeIDCount is the rest of feedPageIDCount for the current site.
	freeIDCount int
}

// ReadFeedPage answers protocol.ReadDeleteFeed.
func ReadFeedPage(ctx context.Context, view state.View, archives *Archives, index *FeedIndex, request protocol.DeleteFeedRequest) (protocol.DeleteFeedPage, error) {
	meta, metaErr := view.GetMeta()
	summary, err := view.GetHistorySummary()
	if err = errors.Join(metaErr, err); err != nil {
		return protocol.DeleteFeedPage{}, err
	}
	r := feedReader{ctx: ctx, view: view, archives: archives, index: index, request: request, signers: newSignerSet(meta)}
	r.page.Deletes, r.page.Names = []protocol.FeedDelete{}, []protocol.FeedName{}
	cursor := feedCursor{Sites: [2]siteCursor{{Last: summary.FeedHeads[0]}, {Last: summary.FeedHeads[1]}}, LossUnixMilli: summary.LossUnixMilli}
	switch {
	case request.Cursor == "":
		err = errors.Join(r.rewindToOldest(cluster.SiteA, &cursor.Sites[0]), r.rewindToOldest(cluster.SiteB, &cursor.Sites[1]))
	case request.Cursor != protocol.LatestFeedCursor:
		if cursor, err = decodeCursor(request.Cursor, meta.Keys); err == nil && cursor.LossUnixMilli < summary.LossUnixMilli {
			err = errFeedGap
		}
	}
	var lateErr error
	for site, head := range summary.FeedHeads {
		switch position := &cursor.Sites[site]; {
		case err != nil:
		case cluster.Site(site) != meta.Incarnation.GetSite() && position.Last.Sequence > head.Sequence && !position.coversHead(head):
			lateErr = errFeedLate // only the other site can tell whether the cursor is on its branch
		default:
			err = r.readSite(cluster.Site(site), position, head)
		}
	}
	if err = cmp.Or(err, lateErr); err != nil {
		return protocol.DeleteFeedPage{}, err
	}
	// The second key is the first that was imported, so a site that this one has replaced has it too.
	r.page.Cursor = cursor.encodeCursor(meta.Keys[min(1, len(meta.Keys)-1)])
	return r.page, nil
}

func (r *feedReader) rewindToOldest(site cluster.Site, cursor *siteCursor) error {
	firstSequence, archiveErr := r.view.GetFirstArchivedSequence(site)
	err := r.view.ScanDeleteFeed(site, 0, func(position metadata.FeedPosition, record *metadata.DeleteRecord) (bool, error) {
		if record != nil {
			firstSequence = min(firstSequence, position.Sequence)
		}
		return record == nil, nil
	})
	if firstSequence != math.MaxUint64 {
		cursor.Last = metadata.FeedPosition{Sequence: firstSequence - 1}
	}
	return errors.Join(archiveErr, err)
}

// feedEntry is what the state has of one position. Its epoch is zero if that is nothing.
type feedEntry struct {
	epoch uint64
	// At most one of record and archive is set.
	record  *metadata.DeleteRecord
	archive *metadata.HistoryArchive
}

func (r *feedReader) findEntry(site cluster.Site, sequence uint64) (entry feedEntry, err error) {
	entry.epoch, entry.record, err = r.view.GetFeedRecord(site, sequence)
	if err == nil && entry.record == nil {
		if entry.archive, err = r.view.FindArchive(site, sequence); entry.archive != nil {
			entry.epoch = entry.archive.Epoch
		}
	}
	return entry, err
}

// readSite adds the records after cursor, and advances it. The numbers are dense, so any missing record is noticed.
func (r *feedReader) readSite(site cluster.Site, cursor *siteCursor, head metadata.FeedPosition) error {
	if cursor.coversHead(head) && (cursor.Last != head || cursor.RemainingIDCount == 0) {
		if cursor.Last != head { // the records beyond head may be lost with their site, and their numbers used again
			*cursor = siteCursor{Last: head}
		}
		return nil
	}
	// The cursor is on this directory's branch if its last position or the next one has its epoch.
	last, err := r.findEntry(site, cursor.Last.Sequence)
	if err != nil || last.epoch != 0 && cursor.Last.Epoch != 0 && last.epoch != cursor.Last.Epoch {
		return cmp.Or(err, errFeedGap)
	}
	isOnBranch := last.epoch != 0 || cursor.Last.Epoch == 0
	for r.freeIDCount = feedPageIDCount; err == nil && (cursor.Last != head || cursor.RemainingIDCount > 0); isOnBranch = true {
		if r.freeIDCount <= 0 {
			r.page.HasMore = true
			break
		}
		var entry feedEntry
		switch entry, err = r.findEntry(site, cursor.getNextSequence()); {
		case err != nil:
		case entry.record == nil && entry.archive == nil, !isOnBranch && entry.epoch != cursor.Last.Epoch:
			err = errFeedGap
		case entry.record != nil:
			if err = r.addRecord(cursor, *entry.record); err == nil && cursor.RemainingIDCount == 0 {
				err = r.skipOtherStreams(site, cursor, head)
			}
		default:
			err = r.addArchive(cursor, *entry.archive)
		}
	}
	return err
}

func (c siteCursor) getNextSequence() uint64 {
	if c.RemainingIDCount > 0 {
		return c.Last.Sequence
	}
	return c.Last.Sequence + 1
}

func (c *siteCursor) advanceTo(position metadata.FeedPosition, remainingIDCount int) {
	if position.Epoch != c.Last.Epoch {
		c.PreviousEpochEnd = c.Last
	}
	c.Last, c.RemainingIDCount = position, uint32(remainingIDCount)
}

// skipOtherStreams advances cursor over the next records that have no entry for the consumer.
func (r *feedReader) skipOtherStreams(site cluster.Site, cursor *siteCursor, head metadata.FeedPosition) (err error) {
	if r.freeIDCount--; cursor.Last.Sequence < head.Sequence {
		var indexedBytes int
		cursor.Last.Sequence, indexedBytes, err = r.index.findSkipEnd(r.view, site, cursor.Last.Sequence, head.Sequence, r.getStream())
		r.freeIDCount -= indexedBytes / indexedBytesPerID
	}
	return err
}

func (r *feedReader) getStream() stream {
	return newStream(r.request.Tenant, r.request.SelectsUploads)
}

func (r *feedReader) selectsTenant(tenant cluster.TenantID) bool {
	return r.request.Tenant == nil || *r.request.Tenant == tenant
}

// addRecord takes the record at the cursor's next position. Its entries are its IDs, then its names, then its ranges.
func (r *feedReader) addRecord(cursor *siteCursor, record metadata.DeleteRecord) error {
	ids, err := objectid.ParseUnsignedList(record.Request.IDs)
	names, ranges, unix := record.Request.Names, record.Request.Uploads, record.LatestUnixMilli/1000
	index, entryCount := 0, len(ids)+len(names)+len(ranges)
	if cursor.RemainingIDCount > 0 {
		index = max(entryCount-int(cursor.RemainingIDCount), 0)
	}
	for ; err == nil && index < entryCount && r.freeIDCount > 0; index++ {
		switch nameIndex := index - len(ids); {
		case nameIndex < 0:
			err = r.addDelete(ids[index], unix)
		case nameIndex < len(names):
			r.addName(names[nameIndex], unix)
		default:
			r.addRange(ranges[nameIndex-len(names)])
		}
	}
	cursor.advanceTo(record.Position, entryCount-index)
	return err
}

// addArchive takes the archive with the cursor's next position. It does not read one without an entry for the consumer.
func (r *feedReader) addArchive(cursor *siteCursor, archive metadata.HistoryArchive) error {
	tenants, err := metadata.DecodeBitmap(archive.Tenants)
	if err == nil && !tenants.Contains(uint32(r.getStream())) {
		r.freeIDCount -= skippedArchiveIDCount
		cursor.advanceTo(metadata.FeedPosition{Sequence: archive.EndSequence - 1, Epoch: archive.Epoch}, 0)
		return nil
	}
	records, err := r.archives.readRecords(r.ctx, r.view, archive)
	if records == nil {
		return cmp.Or(err, errFeedGap)
	}
	for err == nil && r.freeIDCount > 0 && cursor.getNextSequence() < archive.EndSequence {
		err = r.addRecord(cursor, records[cursor.getNextSequence()-archive.FirstSequence])
	}
	r.freeIDCount -= readArchiveIDCount
	return err
}

// coversHead reports whether the consumer is certain to have passed head. It is ahead if it comes from the other site.
func (c siteCursor) coversHead(head metadata.FeedPosition) bool {
	covers := func(delivered metadata.FeedPosition) bool {
		return head.Sequence <= delivered.Sequence && (delivered.Epoch == head.Epoch || delivered.Epoch == 0)
	}
	return head.Sequence == 0 || covers(c.Last) || covers(c.PreviousEpochEnd)
}

// addDelete omits the objects of S3 keys, whose IDs no application has.
func (r *feedReader) addDelete(id objectid.ID, deletedUnix int64) (err error) {
	if !r.request.SelectsUploads && !id.IsNamed() && r.selectsTenant(id.Tenant) {
		id, err = r.signers.signID(id)
		r.page.Deletes = append(r.page.Deletes, protocol.FeedDelete{ID: id.String(), DeletedUnix: deletedUnix})
		r.freeIDCount--
	}
	return err
}

func (r *feedReader) addName(change metadata.NameChange, changedUnix int64) {
	if change.Kinds&getChangeKind(r.request.SelectsUploads) == 0 || !r.selectsTenant(change.Tenant) {
		return
	}
	entry := protocol.FeedName{ChangedUnix: changedUnix}
	if _, key, _ := bytes.Cut(change.Name, []byte("/")); len(key) > 0 {
		entry.Name = protocol.ObjectNamePrefix + string(change.Name)
	} else {
		entry.Prefix = protocol.ObjectNamePrefix + string(change.Name)
	}
	r.page.Names = append(r.page.Names, entry)
	r.freeIDCount--
}

func (r *feedReader) addRange(uploads metadata.UploadRange) {
	if r.request.SelectsUploads && slices.ContainsFunc(uploads.Tenants, r.selectsTenant) {
		r.page.Uploads = append(r.page.Uploads, uploads)
		r.freeIDCount -= max(int(uploads.End-uploads.Start), minRangeIDCount)
	}
}
