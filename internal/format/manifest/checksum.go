package manifest

import "hash/crc32"

// concatenateChecksums returns the CRC32C of two byte strings joined, without reading them: the first checksum
// times x^(8*secondLength), plus the second, modulo the CRC's polynomial.
func concatenateChecksums(first, second uint32, secondLength int) uint32 {
	const xToThe8 = 1 << (31 - 8)
	for power := uint32(xToThe8); secondLength > 0; secondLength >>= 1 {
		if secondLength&1 != 0 {
			first = multiplyPolynomials(first, power)
		}
		power = multiplyPolynomials(power, power)
	}
	return first ^ second
}

// multiplyPolynomials multiplies modulo the Castagnoli polynomial. Bit 31 is the coefficient of x^0.
func multiplyPolynomials(left, right uint32) (product uint32) {
	for ; left != 0; left <<= 1 {
		product ^= right & -(left >> 31)
		right = right>>1 ^ crc32.Castagnoli&-(right&1)
	}
	return product
}
