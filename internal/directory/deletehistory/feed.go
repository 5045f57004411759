package deletehistory

import (
	"cmp"
	"context"
	"errors"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// feedPageIDCount bounds the IDs that a page takes from each site.
const feedPageIDCount = 2000

var errFeedGap = errcode.Errorf(errcode.Conflict, "deletes after the cursor may be missing, because of a restore, a rollback, a rebuild or the limits of the delete history; "+
	"get a new cursor with cursor="+protocol.LatestFeedCursor+", then purge everything")

var errFeedLate = errcode.Errorf(errcode.LinkDown, "the cursor is ahead of the deletes that this site has received from the other")

// ReadFeed serves protocol.ReadDeleteFeed.
func (s Service) ReadFeed(ctx context.Context, request protocol.DeleteFeedRequest) (page protocol.DeleteFeedPage, err error) {
	if _, err := s.State.AwaitImportedBarrier(ctx); err != nil {
		return page, err
	}
	err = s.State.View(func(view state.View) (err error) {
		page, err = ReadFeedPage(view, request)
		return err
	})
	return page, err
}

// feedReader builds one page. See journal/decisions/directory/delete-feed.md.
type feedReader struct {
	view    state.View
	tenant  *cluster.TenantID
	signers signerSet
	page    protocol.DeleteFeedPage
}

// ReadFeedPage answers protocol.ReadDeleteFeed.
func ReadFeedPage(view state.View, request protocol.DeleteFeedRequest) (protocol.DeleteFeedPage, error) {
	meta, metaErr := view.GetMeta()
	summary, err := view.GetHistorySummary()
	if err = errors.Join(metaErr, err); err != nil {
		return protocol.DeleteFeedPage{}, err
	}
	r := feedReader{view: view, tenant: request.Tenant, signers: newSignerSet(meta), page: protocol.DeleteFeedPage{Deletes: []protocol.FeedDelete{}}}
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
	return r.view.ScanDeleteFeed(site, 0, func(position metadata.FeedPosition, record *metadata.DeleteRecord) (bool, error) {
		if record != nil {
			cursor.Last = metadata.FeedPosition{Sequence: position.Sequence - 1}
		}
		return record == nil, nil
	})
}

// readSite adds the records after cursor, and advances it. The numbers are dense, so any missing record is noticed.
func (r *feedReader) readSite(site cluster.Site, cursor *siteCursor, head metadata.FeedPosition) error {
	if cursor.coversHead(head) && (cursor.Last != head || cursor.RemainingIDCount == 0) {
		if cursor.Last != head { // the records beyond head may be lost with their site, and their numbers used again
			*cursor = siteCursor{Last: head}
		}
		return nil
	}
	idCount, isOnBranch := 0, cursor.Last.Epoch == 0
	err := r.view.ScanDeleteFeed(site, cursor.Last.Sequence, func(position metadata.FeedPosition, record *metadata.DeleteRecord) (bool, error) {
		expectedSequence := cursor.Last.Sequence
		if cursor.RemainingIDCount == 0 {
			expectedSequence++
		}
		if isOnBranch = isOnBranch || position.Epoch == cursor.Last.Epoch; position.Sequence < expectedSequence {
			return isOnBranch, nil
		}
		if !isOnBranch || record == nil || position.Sequence != expectedSequence {
			return false, nil
		}
		if position.Epoch != cursor.Last.Epoch {
			cursor.PreviousEpochEnd = cursor.Last
		}
		cursor.Last = position
		ids, err := objectid.ParseUnsignedList(record.Request.IDs)
		if cursor.RemainingIDCount > 0 {
			ids = ids[max(len(ids)-int(cursor.RemainingIDCount), 0):]
		}
		takenCount := min(len(ids), feedPageIDCount-idCount)
		idCount, cursor.RemainingIDCount = idCount+takenCount, uint32(len(ids)-takenCount)
		return idCount < feedPageIDCount, errors.Join(err, r.addDeletes(ids[:takenCount], record.LatestUnixMilli/1000))
	})
	if err == nil && (cursor.Last != head || cursor.RemainingIDCount > 0) {
		if r.page.HasMore = true; idCount < feedPageIDCount {
			return errFeedGap
		}
	}
	return err
}

// coversHead reports whether the consumer is certain to have passed head. It is ahead if it comes from the other site.
func (c siteCursor) coversHead(head metadata.FeedPosition) bool {
	covers := func(delivered metadata.FeedPosition) bool {
		return head.Sequence <= delivered.Sequence && (delivered.Epoch == head.Epoch || delivered.Epoch == 0)
	}
	return head.Sequence == 0 || covers(c.Last) || covers(c.PreviousEpochEnd)
}

// addDeletes omits the objects of S3 keys, whose IDs no application has.
func (r *feedReader) addDeletes(ids []objectid.ID, deletedUnix int64) (err error) {
	for _, id := range ids {
		if err == nil && !id.IsNamed() && (r.tenant == nil || *r.tenant == id.Tenant) {
			id, err = r.signers.signID(id)
			r.page.Deletes = append(r.page.Deletes, protocol.FeedDelete{ID: id.String(), DeletedUnix: deletedUnix})
		}
	}
	return err
}
