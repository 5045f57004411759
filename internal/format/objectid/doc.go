// Package objectid encodes and authenticates object IDs.
//
// An ID is the volume ID in 16 hexadecimal digits, "-", and 25 bytes in 40 characters of lowercase base32.
// Integers are big-endian.
//
//	offset size
//	  0     1   format version (1) in the high four bits; bit 1: manifest; bit 0: the needle stores the media type
//	  1     4   sequence number
//	  5     5   object size
//	 10     4   CRC32C of the object
//	 14     1   media-type code, or the length of the stored media type
//	 15    10   HMAC-SHA256 of the volume ID and bytes 0 to 14, truncated, under the key that the volume ID names
//
// An ID of an expiring object has version 2 and 47 characters of base32. It has the expiry, in 4 bytes of Unix seconds,
// before the MAC, which covers it.
//
// The ID of another tenant than the default has the same lengths. Bit 7 of byte 0 is set, bit 6 says that the object
// expires, and bits 2 to 5 and byte 1 hold the tenant ID. No needle's sequence number needs that byte.
//
// Each ID has exactly one spelling.
//
// A media-type code c from 128 to 254 marks stored headers. The needle's media type then has 32 x (c - 127) bytes: the
// type, \nName:value for each header, and zeros. Media-type code 255, in the ID and the needle, marks the object of an
// S3 key. Its headers are in its row of the name table, as lines name:value. From cluster version 6 on, the row may
// also have an ACL, a storage class and tags.
//
// A volume ID is the allocating site (1 bit), the fingerprint of the MAC key (27 bits) and a counter (36 bits).
package objectid
