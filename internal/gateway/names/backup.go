package names

import "github.com/mipic/haystore/internal/protocol"

// RewriteBucketSettings applies rewrite to a row of a backup, if that is a bucket's.
func RewriteBucketSettings(row *protocol.TableRow, rewrite func(bucketName string, settings []byte) ([]byte, error)) error {
	if row.Key[0] != prefixBucket {
		return nil
	}
	value, err := decodeValue(*row)
	if err == nil {
		value.Attributes, err = rewrite(string(row.Key[1:]), value.Attributes)
	}
	if err == nil {
		row.Value = encodeValue(value)
	}
	return err
}

// BackupFilter makes a scan of all rows consistent, although it reads no single snapshot.
type BackupFilter struct{ hasBucketID map[uint64]bool }

// IsOrphanRow takes the rows in the order of their keys. It reports whether row is an object of a bucket that was
// created after the scan had passed the buckets.
func (f *BackupFilter) IsOrphanRow(row protocol.TableRow) bool {
	if row.IsDeleted || row.Key[0] != prefixBucket && row.Key[0] != prefixObject {
		return false
	}
	value, err := decodeValue(row)
	if f.hasBucketID == nil {
		f.hasBucketID = map[uint64]bool{}
	}
	if row.Key[0] == prefixBucket {
		f.hasBucketID[value.BucketID] = true
	}
	return err == nil && !f.hasBucketID[value.BucketID]
}
