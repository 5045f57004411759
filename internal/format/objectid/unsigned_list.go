package objectid

import "encoding/hex"

// AppendUnsigned appends the binary form of each ID without its MAC: 23 bytes, or 27 with an expiry.
func AppendUnsigned(list []byte, ids ...ID) []byte {
	for _, id := range ids {
		encoded := id.encode()
		list = append(list, encoded[:id.getSignedSize()]...)
	}
	return list
}

// ParseUnsignedList decodes the result of AppendUnsigned.
func ParseUnsignedList(list []byte) (ids []ID, _ error) {
	text := make([]byte, 0, MaxLength)
	for len(list) > 0 {
		size := expiryOffset
		if len(list) > 8 && hasExpiry(list[8]) {
			size += expirySize
		}
		var encoded [maxBinarySize]byte
		if copy(encoded[:size], list) < size {
			return nil, ErrMalformed
		}
		id, err := Parse(encoding.AppendEncode(append(hex.AppendEncode(text, encoded[:8]), '-'), encoded[8:size+macSize]))
		if err != nil {
			return nil, err
		}
		ids, list = append(ids, id), list[size:]
	}
	return ids, nil
}
