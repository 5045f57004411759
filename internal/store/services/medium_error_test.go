package services

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestScrubPatchesABadSectorWhateverItsErrorCode(t *testing.T) {
	for _, code := range []syscall.Errno{syscall.ENODATA, syscall.EILSEQ, syscall.EUCLEAN} {
		t.Run(code.Error(), func(t *testing.T) {
			c := newTestCluster(t)
			for range 3 {
				c.addRecord(100_000)
			}
			faulty := c.addReplica(siteA)
			c.addReplica(siteA)
			const sectorOffset = 150_000
			var isRewritten atomic.Bool
			faulty.setHook(func(operation vfs.Operation) error {
				if !strings.HasSuffix(operation.Path, volume.DataSuffix) || sectorOffset < operation.Offset || sectorOffset >= operation.Offset+operation.Length {
					return nil
				}
				if isRewritten.CompareAndSwap(false, operation.Kind == vfs.OpWrite) && operation.Kind == vfs.OpRead {
					return code
				}
				return nil
			})
			c.requireScrub(faulty, 1, 0)
			require.True(t, isRewritten.Load())
		})
	}
}

func TestFailedScrubIsRepeatedBeforeItsPeriodEnds(t *testing.T) {
	const period = 100 * time.Millisecond
	c := newTestCluster(t)
	c.generateRecords(3, 1000)
	var offset, failureCount atomic.Int64
	startedAt := time.Now()
	c.config.ScrubPeriod, c.clock.ReadWallTime = units.Duration(period), func() time.Time { return startedAt.Add(time.Duration(offset.Load())) }
	n := c.addReplica(siteA)
	n.setHook(func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead && strings.HasSuffix(operation.Path, volume.DataSuffix) {
			failureCount.Add(1)
			return syscall.ENOMEM
		}
		return nil
	})
	waittest.WaitUntil(t, "a scrub fails", func() bool {
		if failureCount.Load() > 0 {
			return true
		}
		offset.Add(int64(time.Hour))
		return false
	})
	previousCount := failureCount.Load()
	offset.Add(int64(period / 2))
	waittest.WaitUntil(t, "the scrub is repeated", func() bool { return failureCount.Load() > previousCount })
}
