package deletehistory

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/objectid"
)

const (
	// maxArchiveBytes is the size of the entries after which an archive takes no further record. The object stays one needle.
	maxArchiveBytes = 4 << 20
	// archiveTTL outlasts the archive's pointer.
	archiveTTL = state.MaxTrashRetention + 24*time.Hour
	// cachedArchiveCount bounds the archives in memory. A reader takes up to 100 pages from one.
	cachedArchiveCount = 16
)

// ObjectStore keeps the archives' contents.
type ObjectStore interface {
	// StoreObject returns an unsigned ID once content is durable.
	StoreObject(ctx context.Context, content []byte, ttl time.Duration) (string, error)
	// ReadObject fails with errcode.Deleted if the object is gone for good.
	ReadObject(ctx context.Context, id string) ([]byte, error)
}

// Archives writes and reads the records that have left a directory's state. See journal/decisions/directory/history-archives.md.
type Archives struct {
	Store ObjectStore

	mutex sync.Mutex
	// cached has the most recently used archive last.
	cached []cachedArchive
}

type cachedArchive struct {
	objectID string
	records  []metadata.DeleteRecord
}

// readOldestRecords returns the records for the next archive, of the site whose first record in view is older.
func readOldestRecords(view state.View) (oldest []metadata.DeleteRecord, _ error) {
	first, firstErr := readRecordRun(view, cluster.SiteA, 1)
	second, err := readRecordRun(view, cluster.SiteB, 1)
	if err = errors.Join(firstErr, err); err != nil {
		return nil, err
	}
	if len(first) == 0 || len(second) > 0 && second[0].LatestUnixMilli < first[0].LatestUnixMilli {
		return readRecordRun(view, cluster.SiteB, maxArchiveBytes)
	}
	return readRecordRun(view, cluster.SiteA, maxArchiveBytes)
}

// readRecordRun returns about maxBytes of a site's first records that have consecutive positions of one epoch.
func readRecordRun(view state.View, site cluster.Site, maxBytes int) (run []metadata.DeleteRecord, _ error) {
	err := view.ScanDeleteFeed(site, 0, func(position metadata.FeedPosition, record *metadata.DeleteRecord) (bool, error) {
		if record == nil {
			return len(run) == 0, nil
		}
		if len(run) > 0 && position != (metadata.FeedPosition{Sequence: run[0].Position.Sequence + uint64(len(run)), Epoch: run[0].Position.Epoch}) {
			return false, nil
		}
		run, maxBytes = append(run, *record), maxBytes-record.Request.EstimateByteCount()
		return maxBytes > 0 && len(run) < state.MaxArchiveRecords, nil
	})
	return run, err
}

func isArchiveFull(records []metadata.DeleteRecord) bool {
	byteCount := 0
	for _, record := range records {
		byteCount += record.Request.EstimateByteCount()
	}
	return byteCount >= maxArchiveBytes || len(records) == state.MaxArchiveRecords
}

// storeRecords takes a result of readRecordRun, and returns the command that drops it from the state.
func (a *Archives) storeRecords(ctx context.Context, records []metadata.DeleteRecord) (command state.ArchiveHistory, _ error) {
	first, tenants := records[0], roaring.New()
	archive := metadata.HistoryArchive{
		Site: first.Site, Epoch: first.Position.Epoch, FirstSequence: first.Position.Sequence, EndSequence: first.Position.Sequence + uint64(len(records)),
		EarliestUnixMilli: math.MaxInt64,
	}
	for _, record := range records {
		archive.EarliestUnixMilli = min(archive.EarliestUnixMilli, record.LatestUnixMilli-record.UncertaintyMillis)
		archive.LatestUnixMilli = max(archive.LatestUnixMilli, record.LatestUnixMilli)
		streams, err := listStreams(record)
		if err != nil {
			return command, err
		}
		tenants.Or(streams)
	}
	archive.Tenants = metadata.EncodeBitmap(tenants)
	content, err := cbor.Marshal(metadata.ArchivedHistory{Records: records})
	if err == nil {
		archive.ObjectID, err = a.Store.StoreObject(ctx, content, archiveTTL)
	}
	return state.ArchiveHistory{Archive: archive}, err
}

// isLossAccepted reports whether an administrator has given the archive's object up. Its reads would fail until its expiry.
func isLossAccepted(view state.View, archive metadata.HistoryArchive) (bool, error) {
	id, _ := objectid.Parse(archive.ObjectID) // a malformed one fails when the archive is read
	volume, err := view.GetVolume(id.Needle.Volume)
	return volume != nil && volume.AcceptedLoss.ToBitmap().Contains(uint32(id.Needle.Sequence)), err
}

// readRecords returns nil without an error if the object has expired or its loss is accepted. The caller must not change the records.
func (a *Archives) readRecords(ctx context.Context, view state.View, archive metadata.HistoryArchive) ([]metadata.DeleteRecord, error) {
	if records := a.useCached(archive.ObjectID, nil); records != nil {
		return records, nil
	}
	if isLost, err := isLossAccepted(view, archive); isLost || err != nil {
		return nil, err
	}
	content, err := a.Store.ReadObject(ctx, archive.ObjectID)
	if errcode.GetCode(err) == errcode.Deleted {
		return nil, nil
	}
	var decoded metadata.ArchivedHistory
	if err == nil {
		err = codec.DecodeMessage(content, &decoded)
	}
	if count := uint64(len(decoded.Records)); err == nil && archive.FirstSequence+count < archive.EndSequence {
		err = fmt.Errorf("it has %d records, expected %d", count, archive.EndSequence-archive.FirstSequence)
	}
	if err != nil { // the code of err would be taken for that of the feed
		return nil, errcode.Errorf(errcode.Unavailable, "read the archive %s of the delete history: %v", archive.ObjectID, err)
	}
	return a.useCached(archive.ObjectID, decoded.Records), nil
}

// ScanRecords visits at least the records from sinceUnixMilli on, first those in view and then the archived ones, until
// visit returns false or an error.
func (a *Archives) ScanRecords(ctx context.Context, view state.View, sinceUnixMilli int64, visit func([]metadata.DeleteRecord) (bool, error)) (err error) {
	var records []metadata.DeleteRecord
	proceed := true
	for start := state.MakeHistoryKey(sinceUnixMilli); start != nil; {
		if records, start, err = view.ReadHistoryPage(start, pageBytes); err == nil {
			proceed, err = visit(records)
		}
		if !proceed || err != nil {
			return err
		}
	}
	scanErr := view.ScanArchives(state.MakeArchiveKey(sinceUnixMilli), func(_ []byte, archive metadata.HistoryArchive) bool {
		if records, err = a.readRecords(ctx, view, archive); err == nil {
			proceed, err = visit(records)
		}
		return proceed && err == nil
	})
	return errors.Join(scanErr, err)
}

// useCached returns the cached records of an object, or else caches and returns loaded.
func (a *Archives) useCached(objectID string, loaded []metadata.DeleteRecord) []metadata.DeleteRecord {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index := slices.IndexFunc(a.cached, func(entry cachedArchive) bool { return entry.objectID == objectID }); index >= 0 {
		loaded = a.cached[index].records
		a.cached = slices.Delete(a.cached, index, index+1)
	}
	if loaded != nil {
		a.cached = append(slices.Delete(a.cached, 0, max(len(a.cached)+1-cachedArchiveCount, 0)), cachedArchive{objectID, loaded})
	}
	return loaded
}
