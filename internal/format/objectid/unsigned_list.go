package objectid

import "slices"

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
	ids = slices.Grow(ids, len(list)/expiryOffset)
	for len(list) > 0 {
		size := expiryOffset
		if len(list) > 8 && hasExpiry(list[8]) {
			size += expirySize
		}
		var encoded [maxBinarySize]byte
		if copy(encoded[:size], list) < size {
			return nil, ErrMalformed
		}
		id, err := decodeBinary(&encoded)
		if err != nil {
			return nil, err
		}
		ids, list = append(ids, id), list[size:]
	}
	return ids, nil
}

// FormatIDs returns the String of each of ids.
func FormatIDs(ids []ID) []string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = id.String()
	}
	return texts
}
