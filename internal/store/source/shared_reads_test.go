package source

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/buffer"
)

const seekTime = 12 * time.Millisecond

// countedDisk fills each range with the number of its read.
type countedDisk struct {
	*sharedReads
	readCount byte
}

func (d *countedDisk) findReadNumber(t *testing.T, offset int64, length int) byte {
	data, err := d.readRange(t.Context(), RangeRequest{Offset: offset, Length: length}, func() (buffer.Ref, error) {
		time.Sleep(seekTime)
		data := buffer.Get(length)
		d.readCount++
		data.Bytes[0] = d.readCount
		return data, nil
	})
	assert.NoError(t, err)
	defer data.Release()
	return data.Bytes[0]
}

func TestOneReadServesTwoEqualRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &countedDisk{sharedReads: newSharedReads()}
		var requests sync.WaitGroup
		for range 2 {
			requests.Go(func() { assert.EqualValues(t, 1, disk.findReadNumber(t, 0, 100)) })
		}
		requests.Wait()
		require.EqualValues(t, 2, disk.findReadNumber(t, 0, 100), "a third request")
		require.EqualValues(t, 3, disk.findReadNumber(t, 1, 100), "another range")
		time.Sleep(defaultSharedReadTimeout / 2)
		require.EqualValues(t, 2, disk.findReadNumber(t, 0, 100))
		time.Sleep(defaultSharedReadTimeout)
		synctest.Wait() // orders the timers before the read of byteCount
		require.Zero(t, disk.byteCount)
		require.EqualValues(t, 4, disk.findReadNumber(t, 1, 100), "after the timeout")
	})
}

func TestSharedReadsHoldAtMostMaxSharedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &countedDisk{sharedReads: newSharedReads()}
		var readNumbers []byte
		for _, offset := range []int64{0, 1, 2, 2, 1, 0} {
			readNumbers = append(readNumbers, disk.findReadNumber(t, offset, maxSharedBytes/2))
		}
		require.Equal(t, []byte{1, 2, 3, 4, 2, 1}, readNumbers)
	})
}

func TestErrorOfAReadIsNotShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &countedDisk{sharedReads: newSharedReads()}
		_, err := disk.readRange(t.Context(), RangeRequest{Length: 100}, func() (buffer.Ref, error) { return buffer.Ref{}, io.EOF })
		require.ErrorIs(t, err, io.EOF)
		require.EqualValues(t, 1, disk.findReadNumber(t, 0, 100))
	})
}
