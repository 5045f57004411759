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
