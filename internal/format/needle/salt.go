package needle

import (
	"hash/crc32"
	"slices"
)

// InferSalt returns the only salt with which the header at the start of record verifies, by running its checksum
// backwards. A damaged or forged header also has such a salt, so one result proves nothing.
func InferSalt(record []byte) (salt uint32, hasHeader bool) {
	if len(record) < HeaderSize || string(record[:len(magic)]) != magic {
		return 0, false
	}
	state := ^endian.Uint32(record[headerSumStart:])
	for _, value := range slices.Backward(record[:headerSumStart]) {
		for range 8 {
			lowBit := state >> 31 // the polynomial's highest bit is set, and a shift clears it
			state = (state^lowBit*crc32.Castagnoli)<<1 | lowBit
		}
		state ^= uint32(value)
	}
	return ^state, true
}
