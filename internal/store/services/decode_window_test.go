package services

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/store/reconstruction"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestLargestRecordDecodesWithinTheLeastMemory(t *testing.T) {
	const maxRangeCount = 5
	c := newTestCluster(t)
	c.config.DecodeMemory = reconstruction.MinMemory
	c.addRecord(needle.MaxContentLength)
	c.generateRecords(40, 200_000)
	holders := c.addStripe(siteA)
	parity := holders[4]
	parity.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead {
			assert.LessOrEqual(t, needle.MaxContentLength+maxRangeCount*operation.Length, int64(c.config.DecodeMemory))
		}
		return nil
	})
	require.NoError(t, c.decodeNeedle(parity, holders, 0))

	parity.setHook(func(vfs.Operation) error { return nil })
	holders[1].flipAreaByte(100)
	require.Equal(t, errcode.Corrupt, errcode.GetCode(c.decodeNeedle(parity, holders[:5], 0)))
	parity.flipAreaByte(8 << 20)
	require.NoError(t, c.decodeNeedle(parity, holders, 0), "each window avoids its corrupt fragment")
}
