package services

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestDecodesBeyondTheirMemoryWaitOrAreBusy(t *testing.T) {
	c := newTestCluster(t)
	c.config.DecodeMemory = 1
	c.generateRecords(40, 20_000)
	holders := c.addStripe(siteA)
	parity := holders[4]
	holders[5] = nil // leaves no fragment to hedge to
	hung, resume := holders[1].hangDisk(vfs.OpRead)
	results := make(chan error, 8)
	for range cap(results) {
		go func() { results <- c.decodeNeedle(parity, holders, 0) }()
	}
	<-hung
	request := c.newDecodeRequest(holders, 0)
	request.Read.MaxWait = time.Millisecond
	require.ErrorIs(t, c.sendDecode(parity, request), errcode.ErrBusy)
	resume()
	for range cap(results) {
		require.NoError(t, <-results)
	}
}
