package state

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// HashRange makes every member hash the Meta and a range of keys at the same position in the log. It changes nothing.
type HashRange struct {
	// ID identifies the resulting Digest.
	ID uint64 `cbor:"ID"`
	// Start is empty for the first key.
	Start    []byte `cbor:"Start"`
	MaxBytes int    `cbor:"MaxBytes"`
}

// Digest is one member's result of a HashRange.
type Digest struct {
	ID   uint64
	Hash [sha256.Size]byte
	// Next is the first key after the range, or nil if there is none.
	Next []byte
}

func (c HashRange) applyTo(t *transaction) error {
	digest, hash := Digest{ID: c.ID}, sha256.New()
	var record []byte
	hashRecord := func(key, value []byte) (bool, error) {
		record = binary.AppendUvarint(binary.AppendUvarint(record[:0], uint64(len(key))), uint64(len(value)))
		record = append(append(record, key...), value...)
		hash.Write(record)
		return true, nil
	}
	t.recordError(t.view.scanKeys(makeKey(prefixMeta), makeKey(prefixMeta), hashRecord))
	// Keys that start with a zero byte are Raft's, and differ between members.
	start := []byte(max(string(c.Start), "\x01"))
	t.recordError(t.view.scanKeys([]byte{0xfe}, start, func(key, value []byte) (bool, error) {
		if c.MaxBytes <= 0 {
			digest.Next = slices.Clone(key)
			return false, nil
		}
		c.MaxBytes -= len(key) + len(value)
		return hashRecord(key, value)
	}))
	hash.Sum(digest.Hash[:0])
	t.changes.Digest = &digest
	return nil
}
