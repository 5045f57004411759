// Package index maps the dense sequence numbers of a copy to the extents of their records.
//
// It stores no keys, only the monotone list of end offsets in units of 512 bytes, as Elias-Fano blocks of 128
// needles. A dropped needle has the same end offset as its predecessor. The encoding is also the memory layout:
//
//	offset size
//	  0     3   magic "HSX"
//	  3     1   format version, which is the Layout
//	  4     4   first sequence number
//	  8     4   end sequence number (exclusive)
//	 12     4   number of dropped needles
//	 16     8   length of all records, in units
//	 24    8*b  for each block: its start offset in units << 30 | its position among the blocks' bytes
//	            the blocks
//	 -4     4   CRC32C of all preceding bytes
//
// A block of n needles that spans s units holds their end offsets relative to its start, split at
// w = floor(log2(max(s/n, 1))) bits: first the n low parts of w bits, padded to a byte, then a bitmap of
// n + (s >> w) bits, padded to 8 bytes, in which needle i sets bit i + (offset >> w).
// Integers and bit strings are little-endian.
//
// The version is 1 for packed records, and 2 for block-aligned ones. A block-aligned record starts at its predecessor's
// end if it ends within the same 4 KiB block, and otherwise at the next block.
package index
