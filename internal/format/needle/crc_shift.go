package needle

// ShiftCRC multiplies crc by x^(8*byteCount), which gives its share of the CRC of a message that is byteCount bytes longer.
// polynomial is in reversed notation.
func ShiftCRC(crc, polynomial uint64, bitCount int, byteCount int64) uint64 {
	one := uint64(1) << (bitCount - 1)
	multiply := func(left, right uint64) (product uint64) {
		for bit := one; bit != 0; bit >>= 1 {
			if left&bit != 0 {
				product ^= right
			}
			right = right>>1 ^ polynomial*(right&1)
		}
		return product
	}
	for power := one >> 8; byteCount > 0; power, byteCount = multiply(power, power), byteCount>>1 {
		if byteCount&1 != 0 {
			crc = multiply(crc, power)
		}
	}
	return crc
}
