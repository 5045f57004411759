package needle

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// UpdateChecksum continues a CRC32C, which starts at zero.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	checksum, rest := updateWithVectors(checksum, data)
	return crc32.Update(checksum, castagnoli, rest)
}
