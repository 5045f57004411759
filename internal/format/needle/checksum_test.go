package needle

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateRandomBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestUpdateChecksumEqualsTheStandardLibrary(t *testing.T) {
	data, random := generateRandomBytes(4*ChunkSize), rand.New(rand.NewPCG(1, 2))
	checkLength := func(length int) {
		initial, window := random.Uint32(), data[random.IntN(ChunkSize):][:length]
		require.Equal(t, crc32.Update(initial, castagnoli, window), UpdateChecksum(initial, window), "length %d", length)
	}
	for length := range 4096 {
		checkLength(length)
		checkLength(random.IntN(3 * ChunkSize))
	}
}

func BenchmarkUpdateChecksum(b *testing.B) {
	data := generateRandomBytes(1 << 30)
	for name, update := range map[string]func(uint32, []byte) uint32{
		"needle":   UpdateChecksum,
		"standard": func(checksum uint32, data []byte) uint32 { return crc32.Update(checksum, castagnoli, data) },
	} {
		for _, chunkCount := range []int{1, len(data) / ChunkSize} {
			b.Run(fmt.Sprintf("%s/chunks=%d", name, chunkCount), func(b *testing.B) {
				b.SetBytes(ChunkSize)
				for index := 0; b.Loop(); index++ {
					update(0, data[index*7919%chunkCount*ChunkSize:][:ChunkSize])
				}
			})
		}
	}
}
