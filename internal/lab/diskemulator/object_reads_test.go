package diskemulator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectReadsExcludeBackgroundWork(t *testing.T) {
	var tracker readRunTracker
	var objectReadCount int64
	addRead := func(offsetKiB, lengthKiB int64) {
		objectReadCount += tracker.addRead(command{kind: readCommand, offset: offsetKiB << 10, end: (offsetKiB + lengthKiB) << 10})
	}
	addRead(0, 4) // the superblock of a scrubbed shard
	for index := range int64(100) {
		addRead(4+512*index, 512)          // its next piece
		addRead(1_000_000+5000*index, 36)  // a sample of a new stripe
		addRead(2_000_128+5000*index, 24)  // the second command of an image
		addRead(2_000_000+5000*index, 128) // its first
	}
	require.EqualValues(t, 100, objectReadCount)
}
