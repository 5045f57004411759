// Package needle defines the record that holds one object, one part of a large object, or one manifest.
// A record has the same bytes on the wire and in every copy, whatever its offset.
//
//	header (48) | chunk 0 | sum (4) | ... | chunk n | sum (4) | [media type | sum (4)] | [attributes | sum (4)] | zero padding to 512
//
// The content is cut into chunks of 64 KiB; empty content has one empty chunk. A chunk's sum is the CRC32C of
// the content from its start to the end of that chunk, XORed with a hash of the volume, sequence number and
// chunk index. One pass therefore yields every sum and the content's checksum, a range is verified from the sum
// that precedes it, and bytes from another needle or offset do not verify. A media type that has no code is
// stored after the content, with its own CRC32C bound in the same way. So are the attributes.
//
// The header, with little-endian integers:
//
//	offset size
//	  0     3   magic "NDL"
//	  3     1   format version (1)
//	  4     1   kind
//	  5     1   media-type code, or 0 if the type follows the content
//	  6     1   length of the media type that follows the content
//	  7     1   zero
//	  8     8   volume ID
//	 16     4   sequence number
//	 20     4   content length
//	 24     8   object size
//	 32     4   object CRC32C
//	 36     8   upload time, Unix milliseconds
//	 44     4   CRC32C of bytes 0 to 43, continued from the volume's salt
//
// # Versions and attributes
//
// The kind is 0 for an object, 1 for a manifest and 2 for a part. The content has at most 16 MiB.
//
//   - The needles of an expiring object have version 2. Byte 7 is then the expiry's low byte, the object size has 5
//     bytes, and the other three follow it.
//   - A needle with attributes has version 3, which is version 2 with their length, at most 8 KiB, in bytes 42 and 43.
//     An attribute is a type (1), a length (2) and a value; unknown types are skipped. From cluster version 6, type 3
//     marks a first attempt: its register's key (16). Type 4 marks a retry: that key, and the site (1), process (8) and
//     Unix milliseconds (8) of the first attempt. Type 1 lists the upload's earlier attempts, each as a volume ID (8),
//     a sequence number (4) and its header's checksum (4).
//   - A needle of any tenant but default has version 4, which is version 3 with the tenant ID in the high four bits of
//     byte 4 and in byte 19.
//   - A purged needle is a blank record of the same length: NDZ, version 1, the volume ID and sequence number, the
//     record's length in bytes 20 to 23, the header's checksum, and otherwise zeros.
//
// Clients never see the salt, so uploaded bytes cannot pose as a header during a scan.
//
// From cluster version 4 on, a needle names its register in attribute 2: site (1), key (16), lifetime in seconds (4),
// confirmed Unix time or 0 (4), for a tus chunk its upload (8), and a part's group (4). A marker has only the last
// field: the XXH64 of its object's volume and sequence, in decimal with a space, truncated and with bit 0 set. So does
// a part, with the IEEE CRC-32 of its object's size, or of -1, as 8 bytes, and at least 1.
//
// From cluster version 6 on, the object of an S3 key has attribute 5: a continuity ID (8), a row version (8), the
// length of its part's row key or 0 (1), that key, and the object's row key.
package needle
