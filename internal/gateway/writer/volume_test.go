package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/needle"
)

func TestVolumeOfTinyNeedlesIsFullAtMaxNeedleCount(t *testing.T) {
	volume := &openVolume{maxBytes: 32 << 30, sizeBytes: maxNeedleCount * needle.Alignment, nextSequence: maxNeedleCount - 1}
	require.True(t, volume.isNearlyFull())
	require.False(t, volume.isFull())
	volume.nextSequence++
	require.True(t, volume.isFull())
}
