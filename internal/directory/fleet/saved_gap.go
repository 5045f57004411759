package fleet

import (
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	gapFileSuffix = "-gap"
	gapFormat     = "haystore time gap 1 %d %d"
)

// savedGap lets gapAcceptanceDelay continue after a restart. Its zero value means no gap.
type savedGap struct {
	// startUnixMilli is the elapsed time at which the gap was saved.
	startUnixMilli, lengthMilli int64
}

func (g savedGap) encodeLine() []byte {
	return appendChecksum(fmt.Appendf(nil, gapFormat, g.startUnixMilli, g.lengthMilli))
}

func (g savedGap) hasLength(gap time.Duration) bool {
	return (gap - time.Duration(g.lengthMilli)*time.Millisecond).Abs() <= maxIgnoredGap
}

// isAccepted reports whether gap is the saved one, and has lasted for gapAcceptanceDelay.
func (g savedGap) isAccepted(gap time.Duration, elapsedTime time.Time) bool {
	return g.hasLength(gap) && elapsedTime.Sub(time.UnixMilli(g.startUnixMilli)) >= gapAcceptanceDelay
}

// loadGap ignores a missing or damaged file, which only restarts the delay.
func (c *ElapsedClock) loadGap() (gap savedGap) {
	contents, _ := vfs.ReadFile(c.fileSystem, c.path+gapFileSuffix)
	if _, err := fmt.Sscanf(string(contents), gapFormat, &gap.startUnixMilli, &gap.lengthMilli); err != nil || string(contents) != string(gap.encodeLine()) {
		return savedGap{}
	}
	return gap
}

func (c *ElapsedClock) saveGap() error {
	if c.site.GetUnixMilli() == 0 {
		return nil
	}
	unixMilli, gap := c.readTime()
	c.mutex.Lock()
	// A member that has just started may have yet to get a leader's time.
	isUnchanged := c.savedGap.hasLength(gap) || gap > 0 && time.Since(c.gapSeenAt) < maxIgnoredGap
	c.mutex.Unlock()
	if isUnchanged {
		return nil
	}
	var current savedGap
	if gap > 0 {
		current = savedGap{unixMilli, gap.Milliseconds()}
	}
	if err := vfs.WriteFileAtomically(c.fileSystem, c.path+gapFileSuffix, current.encodeLine()); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.savedGap = current
	return nil
}
