package needle

import "github.com/mipic/haystore/internal/cluster"

// ClearInvalidHeader overwrites the header at the start of record with zeros, unless it verifies as that of key. A store
// calls it for a gateway, which lacks the salt. The content has its own sums, and is still served.
func ClearInvalidHeader(record []byte, key cluster.NeedleKey, salt uint32) (isCleared bool) {
	header, err := ParseHeader(record, salt)
	if isCleared = err != nil || header.Key != key; isCleared {
		clear(record[:HeaderSize])
	}
	return isCleared
}

// GetUploadUnix returns the upload time of a record that has passed ClearInvalidHeader, or zero if that cleared it.
func GetUploadUnix(record []byte) int64 { return int64(endian.Uint64(record[36:])) << 16 >> 16 / 1000 }
