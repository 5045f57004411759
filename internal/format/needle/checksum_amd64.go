package needle

import (
	"hash/crc32"

	"github.com/klauspost/cpuid/v2"
)

// foldBlockSize is the size of four AVX-512 registers, or eight of AVX2.
const foldBlockSize = 256

var (
	canFold   = cpuid.CPU.Supports(cpuid.AVX2, cpuid.VPCLMULQDQ)
	hasAVX512 = cpuid.CPU.Supports(cpuid.AVX512F)
	// foldFactors advance the low and the high half of a 128-bit lane by one block.
	foldFactors = [2]uint64{computeFoldFactor(8*foldBlockSize + 32), computeFoldFactor(8*foldBlockSize - 32)}
)

// computeFoldFactor returns x^exponent modulo the polynomial, bit-reflected and shifted for PCLMULQDQ.
func computeFoldFactor(exponent int) uint64 {
	remainder := uint32(1 << 31)
	for range exponent {
		remainder = remainder>>1 ^ crc32.Castagnoli*(remainder&1)
	}
	return uint64(remainder) << 1
}

// updateWithVectors continues checksum over a prefix of data, and returns the rest. It reads memory in order,
// unlike the standard library, which suits the prefetcher. See journal/decisions/store/checksum.md.
func updateWithVectors(checksum uint32, data []byte) (_ uint32, rest []byte) {
	if !canFold || len(data) < 4*foldBlockSize {
		return checksum, data
	}
	length := len(data) / foldBlockSize * foldBlockSize
	return ^foldBlocks(^checksum, data[:length], &foldFactors, hasAVX512), data[length:]
}

// foldBlocks updates a CRC register with data, which has at least two whole blocks.
//
//go:noescape
func foldBlocks(register uint32, data []byte, factors *[2]uint64, useAVX512 bool) uint32
