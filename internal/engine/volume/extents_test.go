package volume

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func makeCommitsSlow(disk *Disk) {
	disk.commits.slowTime = 0
	disk.commits.slowBits.Store(1<<16 - 1)
}

func TestOnlyDiskWithSlowCommitsGetsExtents(t *testing.T) {
	const ms = time.Millisecond
	records := buildRecords(slices.Repeat([]int{100_000}, 200)...)
	for name, testCase := range map[string]struct {
		syncTimes              []time.Duration
		addsExtents            bool
		expectedExtendingCount int
	}{
		"SSD":                    {[]time.Duration{ms}, true, 200},
		"busy SSD":               {[]time.Duration{50 * ms, 50 * ms, 50 * ms, ms}, true, 200},
		"hard disk":              {[]time.Duration{25 * ms}, true, 16},
		"hard disk with backlog": {[]time.Duration{25 * ms}, false, 21},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory, path := vfs.NewMemory(), getFilePath(writeReplicaInfo, DataSuffix)
				syncCount, extendingCount, acknowledgedEnd := 0, 0, int64(0)
				c, err := NewDisk(vfs.WithHook(memory, func(operation vfs.Operation) error {
					if operation.Kind == vfs.OpSync {
						syncCount++
						time.Sleep(testCase.syncTimes[syncCount%len(testCase.syncTimes)])
					}
					if operation.Kind == vfs.OpWrite && operation.Path == path {
						require.GreaterOrEqual(t, operation.Offset, index.RoundUpToBlock(acknowledgedEnd))
					}
					return nil
				}), testDirectory, Options{}).CreateWriteReplica(writeReplicaInfo)
				require.NoError(t, err)
				for _, record := range records {
					fileSize, _ := memory.GetSize(path)
					require.NoError(t, appendRecords(c, record))
					if acknowledgedEnd = areaOffset + c.GetState().AreaBytes; acknowledgedEnd > fileSize {
						extendingCount++
					}
					if testCase.addsExtents && c.NeedsExtent() {
						require.NoError(t, c.AddExtent())
					}
				}
				require.Equal(t, testCase.expectedExtendingCount, extendingCount)
				requireRecords(t, mountShard(t, memory.CloneAfterPowerLoss(0, 0), writeReplicaInfo), records)
				require.NoError(t, c.Close())
				fileSize, _ := memory.GetSize(path)
				require.Equal(t, index.RoundUpToBlock(acknowledgedEnd), fileSize)
			})
		})
	}
}

func TestScanContinuesPastZeroedNeedles(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	disk := NewDisk(memory, testDirectory, Options{})
	makeCommitsSlow(disk)
	c := createWriteReplica(t, disk, records)
	editFile(t, memory, getFilePath(writeReplicaInfo, DataSuffix), func(contents []byte) []byte {
		clear(contents[getFileOffset(c, 8):getFileOffset(c, 11)]) // what a lost write leaves in an extent
		return contents
	})
	requireRecords(t, mountShard(t, memory, writeReplicaInfo), records, 8, 9, 10)
}
