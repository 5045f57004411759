package state

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	// undatedTombstoneKeyLength is that of an entry from cluster version 1.
	undatedTombstoneKeyLength = 1 + 8 + 8
	// MaxTrashRetention is the age from which tombstones lose their separate times.
	MaxTrashRetention = 30 * 24 * time.Hour
)

func getDeleteUnix(key []byte) int64 {
	if len(key) == undatedTombstoneKeyLength {
		return 0
	}
	return int64(getKeyPart(key, 2))
}

// canFoldTogether reports whether two entries lie in one aligned interval that is at most half as long as they are old.
// The intervals nest, so any number of folds makes a delete look at most a third younger, and never older.
func canFoldTogether(firstUnix, laterUnix, nowUnix int64) bool {
	age := nowUnix - max(firstUnix, laterUnix)
	intervalBits := getFoldIntervalBits(age)
	return age > int64(MaxTrashRetention/time.Second) || firstUnix>>intervalBits == laterUnix>>intervalBits
}

func getFoldIntervalBits(ageSeconds int64) int {
	return max(bits.Len64(uint64(max(ageSeconds, 0)))-2, 0)
}

// GetFoldInterval bounds the times of the entries that may share a fold with one of deleteUnix by nowUnix. endUnix is exclusive.
func GetFoldInterval(deleteUnix, nowUnix int64) (startUnix, endUnix int64) {
	intervalBits := getFoldIntervalBits(nowUnix - deleteUnix)
	startUnix = deleteUnix >> intervalBits << intervalBits
	endUnix = startUnix + 1<<intervalBits
	if undatedUnix := nowUnix - int64(MaxTrashRetention/time.Second); deleteUnix < undatedUnix {
		return 0, max(endUnix, undatedUnix)
	}
	return startUnix, endUnix
}

// GetTrash returns a volume's tombstones, and those among them that were first committed from sinceUnix to latestUnix.
func (v View) GetTrash(volume cluster.VolumeID, sinceUnix, latestUnix int64) (tombstones, trash *roaring.Bitmap, err error) {
	older, trash := roaring.New(), roaring.New()
	prefix := makeKey(prefixTombstone, uint64(volume))
	err = v.scanKeys(prefix, prefix, func(key, value []byte) (bool, error) {
		if deleteUnix := getDeleteUnix(key); deleteUnix < sinceUnix || deleteUnix > latestUnix {
			return true, mergeBitmap(older, value)
		}
		return true, mergeBitmap(trash, value)
	})
	trash.AndNot(older)
	return roaring.Or(older, trash), trash, err
}

// FindDeleteUnix returns the time of the oldest among the last needleCount deletes of a volume, or zero if it has none.
func (v View) FindDeleteUnix(volume cluster.VolumeID, needleCount int64) (int64, error) {
	deletesByTime, union := map[int64]*roaring.Bitmap{}, roaring.New()
	prefix := makeKey(prefixTombstone, uint64(volume))
	err := v.scanKeys(prefix, prefix, func(key, value []byte) (bool, error) {
		deleteUnix := max(getDeleteUnix(key), 1)
		if deletesByTime[deleteUnix] == nil {
			deletesByTime[deleteUnix] = roaring.New()
		}
		err := mergeBitmap(deletesByTime[deleteUnix], value)
		union.Or(deletesByTime[deleteUnix])
		return true, err
	})
	countNeedles := func() int64 { return int64(union.CardinalityInRange(0, uint64(cluster.SequenceLimit))) }
	needleCount = min(needleCount, countNeedles())
	for _, deleteUnix := range slices.Sorted(maps.Keys(deletesByTime)) {
		if union.AndNot(deletesByTime[deleteUnix]); countNeedles() < needleCount {
			return deleteUnix, err
		}
	}
	return 0, err
}
