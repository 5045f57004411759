package names

import (
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/protocol"
)

// BucketSet keeps the latest row or tombstone of each bucket during a restore. The zero value is empty.
type BucketSet struct {
	rowByName map[string]protocol.TableRow
	// knownIDs has the bucket of each row that AddRows has seen.
	knownIDs map[uint64]bool
	// publishingNames has the buckets for which HasPublicObjects is true.
	publishingNames map[string]bool
}

// HasPublicObjects reports whether ResolveRows has returned a row of the bucket with PublicACL, which may be outdated.
func (s *BucketSet) HasPublicObjects(bucketName string) bool { return s.publishingNames[bucketName] }

// isBucketRow is false for a tombstone of a backup, which has only the digest of its key.
func isBucketRow(row protocol.TableRow) bool { return len(row.Key) > 0 && row.Key[0] == prefixBucket }

// AddRows takes rows of any kind, in any order.
func (s *BucketSet) AddRows(rows []protocol.TableRow) error {
	if s.rowByName == nil {
		s.rowByName, s.knownIDs, s.publishingNames = map[string]protocol.TableRow{}, map[uint64]bool{}, map[string]bool{}
	}
	for _, row := range rows {
		if !isBucketRow(row) {
			continue
		}
		if row.Version > s.rowByName[string(row.Key[1:])].Version {
			s.rowByName[string(row.Key[1:])] = row
		}
		if !row.IsDeleted {
			bucket, err := decodeValue(row)
			if err != nil {
				return err
			}
			s.knownIDs[bucket.BucketID] = true
		}
	}
	return nil
}

// ListRows returns the rows and tombstones in the order of their keys.
func (s *BucketSet) ListRows() (rows []protocol.TableRow) {
	for _, name := range slices.Sorted(maps.Keys(s.rowByName)) {
		rows = append(rows, s.rowByName[name])
	}
	return rows
}

// ResolveRows follows the last AddRows. It omits the buckets' rows, and the objects of buckets that are gone.
// lacksBucket is set if no row has the bucket of such an object, which is newer than backupVersion and than every row of its bucket's name.
func (s *BucketSet) ResolveRows(rows []protocol.TableRow, backupVersion uint64) (resolved []protocol.TableRow, lacksBucket bool, _ error) {
	for _, row := range rows {
		if isBucketRow(row) {
			continue
		}
		if !row.IsDeleted && row.Key[0] == prefixObject {
			bucketName := string(row.Key[1:slices.Index(row.Key, 0)])
			object, err := decodeValue(row)
			if err != nil {
				return nil, false, err
			}
			bucketRow := s.rowByName[bucketName]
			if isOrphan, err := isOrphanObject(object, bucketRow); err != nil {
				return nil, false, err
			} else if isOrphan {
				lacksBucket = lacksBucket || !s.knownIDs[object.BucketID] && row.Version > max(bucketRow.Version, backupVersion)
				continue
			}
			if object.ACL == PublicACL {
				s.publishingNames[bucketName] = true
			}
		}
		resolved = append(resolved, row)
	}
	return resolved, lacksBucket, nil
}

func isOrphanObject(object rowValue, bucketRow protocol.TableRow) (bool, error) {
	if bucketRow.Version == 0 || bucketRow.IsDeleted {
		return true, nil
	}
	bucket, err := decodeValue(bucketRow)
	return object.BucketID != bucket.BucketID, err
}
