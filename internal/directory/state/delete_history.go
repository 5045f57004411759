package state

import (
	"crypto/sha256"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// MaxTombstoneLagSeconds is how far a command's time may be behind the wall clocks without making a delete's time uncertain.
const MaxTombstoneLagSeconds = 60

var errInvalidHistoryKey = errcode.Errorf(errcode.Invalid, "cursor is not a key of the delete history")

// HistorySummary describes the delete history.
type HistorySummary struct {
	// StartUnixMilli follows every delete that may lack its record. It is zero if none does.
	StartUnixMilli int64 `cbor:"StartUnixMilli"`
	// ByteCount is the size of the keys and values of the records that are not archived.
	ByteCount int64 `cbor:"ByteCount"`
	// FeedHeads has the position of each site's last record.
	FeedHeads [2]metadata.FeedPosition `cbor:"FeedHeads"`
	// LossUnixMilli rises whenever a delete may be missing from the feed although no position is.
	LossUnixMilli int64 `cbor:"LossUnixMilli"`
}

// GetHistorySummary returns the zero value before the first delete.
func (v View) GetHistorySummary() (HistorySummary, error) {
	summary, err := getRecord[HistorySummary](v, makeKey(prefixHistorySummary))
	if summary == nil {
		return HistorySummary{}, err
	}
	return *summary, err
}

func (t *transaction) updateHistorySummary(startUnixMilli, addedBytes int64) {
	summary, err := t.view.GetHistorySummary()
	t.recordError(err)
	summary.StartUnixMilli, summary.ByteCount = max(summary.StartUnixMilli, startUnixMilli), summary.ByteCount+addedBytes
	t.setRecord(makeKey(prefixHistorySummary), summary)
}

// newHistoryRecords dates the command's requests. The command's time is a lower bound, and the wall time may be wrong.
func (t *transaction) newHistoryRecords(c DeleteNeedles) (records []metadata.DeleteRecord, startUnixMilli int64) {
	const maxLagMillis = MaxTombstoneLagSeconds * 1000
	lowerBound := t.nowUnix * 1000
	record := metadata.DeleteRecord{Site: t.meta.Incarnation.GetSite(), LatestUnixMilli: max(c.WallUnixMilli, lowerBound)}
	if lead := c.WallUnixMilli - lowerBound; lead > maxLagMillis || lead < -protocol.ClockTolerance.Milliseconds() {
		record.UncertaintyMillis = max(lead, maxLagMillis)
		record.LatestUnixMilli = lowerBound + record.UncertaintyMillis
	}
	for _, record.Request = range c.Requests {
		if record.Request.EstimateByteCount() > 0 {
			records = append(records, record)
		}
	}
	// A command that was proposed just before the commit of version 4 has lost its requests.
	if c.LacksRequests || len(c.Tombstones) > 0 && t.proposedVersion < cluster.Version4 && t.meta.ClusterVersion >= cluster.Version4 {
		startUnixMilli = record.LatestUnixMilli + 1
	}
	return records, startUnixMilli
}

// beginHistory records, at the commit of version 4, that the existing tombstones have no records.
func (t *transaction) beginHistory() {
	prefix, gap := makeKey(prefixTombstone), metadata.SyncRecords{}
	t.recordError(t.view.scanKeys(prefix, prefix, func(_, _ []byte) (bool, error) {
		gap.HistoryStartUnixMilli = (t.nowUnix + 1) * 1000
		return false, nil
	}))
	if !gap.IsEmpty() {
		t.mergeHistory(gap)
		t.appendOutbox(gap)
	}
}

// mergeHistory derives each key from its record, so that a repeated import changes nothing. It returns the new records.
func (t *transaction) mergeHistory(syncRecords metadata.SyncRecords) (added []metadata.DeleteRecord) {
	return t.mergeHistoryAndLoss(syncRecords, syncRecords.HistoryStartUnixMilli)
}

func (t *transaction) mergeHistoryAndLoss(syncRecords metadata.SyncRecords, lossUnixMilli int64) (added []metadata.DeleteRecord) {
	previous, err := t.view.GetHistorySummary()
	t.recordError(err)
	summary := previous
	for _, record := range syncRecords.DeleteRecords {
		if record.Position.Sequence == 0 && isGarbageOfNames(record) || t.isArchived(summary, record) {
			continue
		}
		encoded, err := cbor.Marshal(record)
		t.recordError(err)
		digest := sha256.Sum256(encoded)
		if key := append(MakeHistoryKey(record.LatestUnixMilli), digest[:8]...); !t.hasKey(key) {
			t.setValue(key, encoded)
			t.indexHistoryRecord(&summary, record, key)
			added, summary.ByteCount = append(added, record), summary.ByteCount+int64(len(key)+len(encoded))
		}
	}
	for site, head := range syncRecords.FeedHeads {
		if head.Sequence > summary.FeedHeads[site].Sequence {
			summary.FeedHeads[site] = head
		}
	}
	for _, archive := range syncRecords.HistoryArchives {
		t.importArchive(&summary, archive)
	}
	summary.StartUnixMilli = max(summary.StartUnixMilli, syncRecords.HistoryStartUnixMilli)
	if summary.LossUnixMilli = max(summary.LossUnixMilli, lossUnixMilli); summary != previous {
		t.setRecord(makeKey(prefixHistorySummary), summary)
	}
	return added
}

// ExportFeedLoss returns metadata.SyncBatch.FeedLossUnixMilli, which is nil before cluster version 5.
func (v View) ExportFeedLoss() (*int64, error) {
	if meta, err := v.GetMeta(); err != nil || meta.ClusterVersion < cluster.Version5 {
		return nil, err
	}
	summary, err := v.GetHistorySummary()
	return &summary.LossUnixMilli, err
}

// MakeHistoryKey returns a key that precedes the records from a metadata.DeleteRecord.LatestUnixMilli on.
func MakeHistoryKey(unixMilli int64) []byte {
	return makeKey(prefixHistory, uint64(max(unixMilli, 0)))
}

// ReadHistoryPage returns about maxBytes of the records from the key start on, and the next key or nil.
func (v View) ReadHistoryPage(start []byte, maxBytes int) (records []metadata.DeleteRecord, next []byte, err error) {
	if len(start) == 0 || start[0] != prefixHistory {
		return nil, nil, errInvalidHistoryKey
	}
	err = v.scanKeys(start[:1], start, func(key, value []byte) (bool, error) {
		if maxBytes <= 0 {
			next = slices.Clone(key)
			return false, nil
		}
		maxBytes -= len(value)
		return true, appendDecoded(&records, value)
	})
	return records, next, err
}

// TrimHistory drops the oldest records while they precede BeforeUnixMilli or the history exceeds MaxBytes.
type TrimHistory struct {
	BeforeUnixMilli int64 `cbor:"BeforeUnixMilli"`
	MaxBytes        int64 `cbor:"MaxBytes"`
	// MaxDroppedBytes bounds the work of one command.
	MaxDroppedBytes int64 `cbor:"MaxDroppedBytes"`
}

// FindTrimmedRange returns the last key that the command would drop, or nil, and the size of the dropped records.
func (c TrimHistory) FindTrimmedRange(view View) (lastKey []byte, byteCount int64, _ error) {
	summary, err := view.GetHistorySummary()
	if err != nil {
		return nil, 0, err
	}
	err = view.scanKeys(makeKey(prefixHistory), makeKey(prefixHistory), func(key, value []byte) (bool, error) {
		if int64(getKeyPart(key, 0)) >= c.BeforeUnixMilli && summary.ByteCount-byteCount <= c.MaxBytes {
			return false, nil
		}
		lastKey, byteCount = append(lastKey[:0], key...), byteCount+int64(len(key)+len(value))
		return byteCount < c.MaxDroppedBytes, nil
	})
	return lastKey, byteCount, err
}

func (c TrimHistory) applyTo(t *transaction) error {
	lastKey, byteCount, err := c.FindTrimmedRange(t.view)
	if t.recordError(err); lastKey != nil {
		t.updateHistorySummary(int64(getKeyPart(lastKey, 0))+1, -byteCount)
		t.trimDeleteFeed(lastKey)
		t.recordError(t.batch.DeleteRange(makeKey(prefixHistory), append(lastKey, 0), nil))
	}
	return nil
}
