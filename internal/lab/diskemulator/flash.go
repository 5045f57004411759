package diskemulator

import (
	"sync"
	"time"
)

// A flash disk has a sixth of the bandwidth of an NVMe disk, because it serves 2 hard disks instead of 12.
const (
	flashReadBytesPerSecond  = 550e6
	flashWriteBytesPerSecond = 350e6
)

// flashChannel is the timing model of one flash disk. It serves reads and writes one at a time, in order of arrival.
type flashChannel struct {
	mutex    sync.Mutex
	freeTime time.Time
}

func (c *flashChannel) scheduleTransfer(transfer command) (completionTime time.Time, duration time.Duration) {
	bytesPerSecond := flashReadBytesPerSecond
	if transfer.kind == writeCommand {
		bytesPerSecond = flashWriteBytesPerSecond
	}
	duration = time.Duration(float64(transfer.end-transfer.offset) / bytesPerSecond * float64(time.Second))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.freeTime = getLaterTime(c.freeTime, time.Now()).Add(duration)
	return c.freeTime, duration
}
