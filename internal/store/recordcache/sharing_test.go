package recordcache

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/buffer"
)

// splicePages returns a pipe that references the pages of data, which has at most 15 of them, as a socket would.
func splicePages(t *testing.T, data []byte) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	vector := []unix.Iovec{{Base: &data[0]}}
	vector[0].SetLen(len(data))
	count, err := unix.Vmsplice(int(writer.Fd()), vector, 0)
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) {
		t.Skipf("vmsplice is not available: %v", err)
	}
	require.NoError(t, err)
	require.Equal(t, len(data), count)
	return reader
}

func TestSplicedPagesKeepTheirBytesWhileTheRingIsReused(t *testing.T) {
	const stepCount, maxLifetime = 3000, 300
	for _, capacity := range []int{64 * buffer.Alignment, 3*hugePageSize + 5*buffer.Alignment} {
		c, err := New(capacity)
		require.NoError(t, err)
		random := rand.New(rand.NewPCG(1, uint64(capacity)))
		checks := make([][]func(), stepCount+maxLifetime+1)
		for number := range checks {
			for _, check := range checks[number] {
				check()
			}
			if number >= stepCount {
				continue
			}
			size := 1 + random.IntN(min(capacity/4, 300_000))
			record, due := addRecord(c, number, size), number+1+random.IntN(maxLifetime)
			switch action := random.IntN(100); {
			case action < 30 && number > 100 && record.SharePages(): // the first laps share nothing
				part := record.Bytes[random.IntN(size):]
				part = part[:min(len(part), 14*buffer.Alignment)]
				pipe := splicePages(t, part)
				checks[due] = append(checks[due], func() {
					defer pipe.Close()
					received, err := io.ReadAll(pipe)
					require.NoError(t, err)
					require.True(t, bytes.Equal(buildContent(number, len(part)), received), "spliced record %d", number)
				})
			case action >= 98:
				record.Retain()
				checks[due] = append(checks[due], func() {
					defer record.Release()
					require.True(t, bytes.Equal(buildContent(number, size), record.Bytes), "referenced record %d", number)
				})
			}
			record.Release()
			for key, entry := range c.records {
				require.Equal(t, [2]byte{byte(key.Sequence), byte(key.Sequence)}, [2]byte{entry.Bytes[0], entry.Bytes[len(entry.Bytes)-1]})
			}
		}
	}
}

func TestOrdinaryBuffersAreNotShared(t *testing.T) {
	c, err := New(testCapacity)
	require.NoError(t, err)
	oversized := c.GetBuffer(testCapacity)
	defer oversized.Release()
	require.False(t, oversized.SharePages())
}
