package deletehistory

import (
	"maps"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
)

const (
	// segmentLength is the number of positions that are indexed together. A consumer reads at least one record of each segment.
	segmentLength = 4096
	// maxSegmentCount covers the default delete_history_size in records of 128 bytes.
	maxSegmentCount = 8192
	// maxIndexedBytes bounds the records that one call indexes. A page counts indexedBytesPerID of them as one entry.
	maxIndexedBytes   = 4 << 20
	indexedBytesPerID = 16 << 10
	// recordOverheadBytes stands for the cost of reading any record.
	recordOverheadBytes = 256
)

// stream numbers one feed of one tenant, or of all. A tenant's feed of deletes has its ID. Archives store the numbers.
type stream uint32

const (
	allTenantsStream stream = 1 << 30
	uploadStreamFlag stream = 1 << 31
)

func newStream(tenant *cluster.TenantID, isUploads bool) stream {
	number := allTenantsStream
	if tenant != nil {
		number = stream(*tenant) % allTenantsStream
	}
	if isUploads {
		number |= uploadStreamFlag
	}
	return number
}

func getChangeKind(isUploads bool) metadata.ChangeKinds {
	if isUploads {
		return metadata.NameUploaded
	}
	return metadata.NameOutdated
}

// listStreams returns those in which record has an entry.
func listStreams(record metadata.DeleteRecord) (*roaring.Bitmap, error) {
	streams := roaring.New()
	addTenant := func(tenant cluster.TenantID, isUploads bool) {
		if streams.CheckedAdd(uint32(newStream(&tenant, isUploads))) {
			streams.Add(uint32(newStream(nil, isUploads)))
		}
	}
	ids, err := objectid.ParseUnsignedList(record.Request.IDs)
	for _, id := range ids {
		if !id.IsNamed() {
			addTenant(id.Tenant, false)
		}
	}
	for _, change := range record.Request.Names {
		for _, isUploads := range []bool{false, true} {
			if change.Kinds&getChangeKind(isUploads) != 0 {
				addTenant(change.Tenant, isUploads)
			}
		}
	}
	for _, uploads := range record.Request.Uploads {
		for _, tenant := range uploads.Tenants {
			addTenant(tenant, true)
		}
	}
	return streams, err
}

// FeedIndex has the positions of each stream's records. It is built as the consumers advance, so that a leader reads a
// record once for all whom it does not concern. It lasts for one term, in which no position changes its record.
type FeedIndex struct {
	mutex    sync.Mutex
	segments map[segmentKey]*indexSegment
}

type segmentKey struct {
	site   cluster.Site
	number uint64
}

// indexSegment covers the positions from start up to, and excluding, end.
type indexSegment struct {
	start, end uint64
	// The bitmaps have remainders by segmentLength. stops has start, the first position of each epoch, and those without a record.
	offsets   map[stream]*roaring.Bitmap
	stops     *roaring.Bitmap
	lastEpoch uint64
}

// findSkipEnd returns a position from sequence to maxSequence. The records after sequence up to that one exist, have
// the epoch of sequence, and have no entry of selected.
func (x *FeedIndex) findSkipEnd(view state.View, site cluster.Site, sequence, maxSequence uint64, selected stream) (skipEnd uint64, indexedBytes int, _ error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	segment, base := x.getSegment(site, sequence), sequence-sequence%segmentLength
	findStop := func() uint64 {
		stop := segment.end
		for _, offsets := range []*roaring.Bitmap{segment.stops, segment.offsets[selected]} {
			if offsets == nil {
				continue
			}
			if offset := offsets.NextValue(uint32(sequence + 1 - base)); offset >= 0 {
				stop = min(stop, base+uint64(offset))
			}
		}
		return stop
	}
	if findStop() == segment.end && segment.end <= min(maxSequence, base+segmentLength-1) {
		var err error
		if indexedBytes, err = segment.indexRecords(view, site, base+segmentLength); err != nil {
			return sequence, 0, err
		}
	}
	return min(max(findStop(), sequence+1)-1, maxSequence), indexedBytes, nil
}

// getSegment returns one that starts at or before sequence, and that can be extended to it.
func (x *FeedIndex) getSegment(site cluster.Site, sequence uint64) *indexSegment {
	key := segmentKey{site, sequence / segmentLength}
	if segment := x.segments[key]; segment != nil && segment.start <= sequence {
		return segment
	}
	if x.segments == nil {
		x.segments = map[segmentKey]*indexSegment{}
	}
	maps.DeleteFunc(x.segments, func(other segmentKey, _ *indexSegment) bool {
		return other.site == site && max(other.number, key.number)-min(other.number, key.number) >= maxSegmentCount
	})
	x.segments[key] = &indexSegment{start: sequence, end: sequence, offsets: map[stream]*roaring.Bitmap{}, stops: roaring.New()}
	return x.segments[key]
}

// indexRecords extends the segment toward end. A position without a record becomes a stop for every stream.
func (s *indexSegment) indexRecords(view state.View, site cluster.Site, end uint64) (byteCount int, _ error) {
	err := view.ScanDeleteFeed(site, s.end, func(position metadata.FeedPosition, record *metadata.DeleteRecord) (bool, error) {
		if position.Sequence >= end {
			return false, nil
		}
		offset := uint32(position.Sequence % segmentLength)
		if position.Sequence != s.end || position.Epoch != s.lastEpoch || record == nil {
			s.stops.AddRange(s.end%segmentLength, uint64(offset)+1)
		}
		if record != nil {
			streams, err := listStreams(*record)
			if err != nil {
				return false, err
			}
			for number := range roaring.Values(streams) {
				if s.offsets[stream(number)] == nil {
					s.offsets[stream(number)] = roaring.New()
				}
				s.offsets[stream(number)].Add(offset)
			}
			byteCount += recordOverheadBytes + record.Request.EstimateByteCount()
		}
		s.end, s.lastEpoch = position.Sequence+1, position.Epoch
		return byteCount < maxIndexedBytes, nil
	})
	return byteCount, err
}
