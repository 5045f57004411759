package store

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestHungDiskHoldsNoReplyMemoryOfAnother(t *testing.T) {
	f := newFixture(t, "/disk", "/other")
	f.options.Config.MaxPendingReadBytes = MinPendingReadBytes
	f.startStore()
	f.createWriteReplica(1, 3)
	build, _ := f.beginReplica(f.disks[1], 2, 3, 0)
	_, err := build.Commit()
	require.NoError(t, err)
	require.NoError(t, f.readNeedle(1, 0))
	require.NoError(t, f.readNeedle(2, 2))

	var reads sync.WaitGroup
	defer reads.Wait()
	defer f.stallOperations(vfs.OpRead, "/disk/").resume()
	const readCount = 120 // of 200 KB, which exceeds the image replies of both disks together
	for range readCount {
		reads.Go(func() {
			data, _, _ := f.serveRead(t.Context(), newReadRequest(1, 2))
			data.Release()
		})
	}
	f.waitUntil("the hung disk has no reply memory left", func() bool { return f.disks[0].replyMemory.Images.GetStatus().WaitingCount > 0 })
	data, _, err := f.serveRead(t.Context(), newReadRequest(2, 2))
	require.NoError(t, err)
	data.Release()
}
