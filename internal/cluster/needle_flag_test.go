package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNeedleFlagsKeepTheirStoredValues(t *testing.T) {
	require.Equal(t, []NeedleFlag{0x100_0000, 0x140_0000, 0x180_0000, 0x1c0_0000, 0x200_0000, 0x240_0000, 0x280_0000, 0x2c0_0000},
		[]NeedleFlag{UploadFence, CompactionMark, TakedownMark, EraseMark, VolumeLink, DiscardMark, LinkMark, RecoveryKey})
}
