package state

import (
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
)

// prefixDeleteFeed is followed by a site and a metadata.FeedPosition.Sequence, and holds a DeleteFeedEntry.
const prefixDeleteFeed = 'Q'

// DeleteFeedEntry indexes a record of the delete history by its position.
type DeleteFeedEntry struct {
	_          struct{} `cbor:",toarray"`
	Epoch      uint64
	HistoryKey []byte
}

// numberHistoryRecords gives this site's new records their positions.
func (t *transaction) numberHistoryRecords(added *metadata.SyncRecords) {
	summary, err := t.view.GetHistorySummary()
	t.recordError(err)
	head := summary.FeedHeads[t.meta.Incarnation.GetSite()]
	for index, record := range added.DeleteRecords {
		if t.meta.ClusterVersion < cluster.Version5 || !isGarbageOfNames(record) {
			head = metadata.FeedPosition{Sequence: head.Sequence + 1, Epoch: max(t.meta.EpochStart, 1)}
			added.DeleteRecords[index].Position = head
		}
	}
	if added.HistoryStartUnixMilli != 0 { // a cursor that knows an earlier loss must notice this one
		added.HistoryStartUnixMilli = max(added.HistoryStartUnixMilli, summary.LossUnixMilli+1)
	}
}

// isGarbageOfNames reports whether record has only objects of replaced names. Neither the feed nor a recovery returns
// those, so it gets no number and is not stored. It still travels with its tombstones, to lower the usage.
func isGarbageOfNames(record metadata.DeleteRecord) bool {
	ids, _ := objectid.ParseUnsignedList(record.Request.IDs) // the proposer has validated them
	return !record.Request.IsTakedown && len(record.Request.Names)+len(record.Request.Uploads) == 0 && !slices.ContainsFunc(ids, func(id objectid.ID) bool { return !id.IsNamed() })
}

// indexHistoryRecord takes a new record. One that lands behind the head outside a full scan comes from another branch of
// its site's history, and counts as a loss, because cursors may have passed its position.
func (t *transaction) indexHistoryRecord(summary *HistorySummary, record metadata.DeleteRecord, historyKey []byte) {
	key, head := makeKey(prefixDeleteFeed, uint64(record.Site), record.Position.Sequence), &summary.FeedHeads[record.Site]
	if record.Position.Sequence > head.Sequence {
		*head = record.Position
	} else if t.meta.IsImported() || t.hasKey(key) || t.findArchive(record) != nil {
		summary.LossUnixMilli = max(summary.LossUnixMilli+1, t.nowUnix*1000)
		return
	}
	t.setRecord(key, DeleteFeedEntry{Epoch: record.Position.Epoch, HistoryKey: historyKey})
}

// trimDeleteFeed precedes the removal of the records up to lastKey. It keeps each site's last such entry, to check a cursor there.
func (t *transaction) trimDeleteFeed(lastKey []byte) {
	var lastSequences [2]uint64
	t.recordError(t.view.scanKeys(makeKey(prefixHistory), makeKey(prefixHistory), func(key, value []byte) (bool, error) {
		record, err := decodeValue[metadata.DeleteRecord](value)
		lastSequences[record.Site] = max(lastSequences[record.Site], record.Position.Sequence)
		return string(key) < string(lastKey), err
	}))
	for site, sequence := range lastSequences {
		if sequence > 0 {
			t.recordError(t.batch.DeleteRange(makeKey(prefixDeleteFeed, uint64(site)), makeKey(prefixDeleteFeed, uint64(site), sequence), nil))
		}
	}
}

// ScanDeleteFeed visits a site's positions from startSequence on, until visit returns false or an error. record is nil
// if it has been trimmed or archived.
func (v View) ScanDeleteFeed(site cluster.Site, startSequence uint64, visit func(position metadata.FeedPosition, record *metadata.DeleteRecord) (bool, error)) error {
	return v.scanKeys(makeKey(prefixDeleteFeed, uint64(site)), makeKey(prefixDeleteFeed, uint64(site), startSequence), func(key, value []byte) (bool, error) {
		entry, err := decodeValue[DeleteFeedEntry](value)
		if err != nil {
			return false, err
		}
		record, err := getRecord[metadata.DeleteRecord](v, entry.HistoryKey)
		if err != nil {
			return false, err
		}
		return visit(metadata.FeedPosition{Sequence: getKeyPart(key, 1), Epoch: entry.Epoch}, record)
	})
}

// GetFeedRecord is ScanDeleteFeed for one position. epoch is zero if the position is unknown.
func (v View) GetFeedRecord(site cluster.Site, sequence uint64) (epoch uint64, _ *metadata.DeleteRecord, _ error) {
	entry, err := getRecord[DeleteFeedEntry](v, makeKey(prefixDeleteFeed, uint64(site), sequence))
	if entry == nil || err != nil {
		return 0, nil, err
	}
	record, err := getRecord[metadata.DeleteRecord](v, entry.HistoryKey)
	return entry.Epoch, record, err
}
