package deletehistory

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

var errInvalidCursor = errcode.Errorf(errcode.Invalid, "cursor was not issued by this cluster")

// feedCursor is encrypted, and has a fixed length, because its numbers count the deletes of all tenants.
type feedCursor struct {
	Sites [2]siteCursor
	// LossUnixMilli is the latest state.HistorySummary.LossUnixMilli that the consumer knows of.
	LossUnixMilli int64
}

// siteCursor is the progress through one site's records.
type siteCursor struct {
	// Last is the last delivered record. Its Epoch is zero before the first.
	Last metadata.FeedPosition
	// RemainingIDCount is the number of entries at the end of that record for which its page had no room.
	RemainingIDCount uint32
	// PreviousEpochEnd is the last delivered record of the epoch before that.
	PreviousEpochEnd metadata.FeedPosition
}

func newCursorCipher(key cluster.Key) cipher.AEAD {
	derivation := hmac.New(sha256.New, key.Secret[:])
	derivation.Write([]byte("haystore key for the cursors of the delete feed"))
	block, _ := aes.NewCipher(derivation.Sum(nil)) // neither call fails for a key of 32 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (c feedCursor) encodeCursor(key cluster.Key) string {
	plaintext, _ := binary.Append(nil, binary.LittleEndian, c) // the type has a fixed size
	return base64.RawURLEncoding.EncodeToString(newCursorCipher(key).Seal(nil, nil, plaintext, nil))
}

func decodeCursor(text string, keys []cluster.Key) (cursor feedCursor, _ error) {
	sealed, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return cursor, errInvalidCursor
	}
	for _, key := range keys {
		if plaintext, err := newCursorCipher(key).Open(nil, nil, sealed, nil); err == nil {
			_, err = binary.Decode(plaintext, binary.LittleEndian, &cursor)
			return cursor, err
		}
	}
	return cursor, errInvalidCursor
}
