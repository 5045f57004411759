package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	elapsedTimeFileName     = "time"
	elapsedTimeFormat       = "haystore time 1 %d"
	elapsedTimeSaveInterval = 10 * time.Second
	// maxIgnoredGap lets a quick restart of all members delay no erasure.
	maxIgnoredGap = time.Minute
	// gapAcceptanceDelay is the time that operators have to correct the clocks.
	gapAcceptanceDelay = 72 * time.Hour
)

// ElapsedClock is the part of the site's time that some member's monotonic clock has counted. It stands still while
// all members of both sites are stopped, because wrong clocks at their start would look the same. Erasure goes by it. It
// is safe for concurrent use.
type ElapsedClock struct {
	site       *SteadyClock
	fileSystem vfs.FS
	path       string
	logger     *slog.Logger

	mutex sync.Mutex
	// sample is nil until the file, a leader or InitializeTime has given a time.
	sample *clock.Sample
	// savedSample is sample without the leaders' times, which may be a wrong site's. It is nil if the file had no time.
	savedSample  *clock.Sample
	isSiteBehind bool
	// gapSeenAt is zero unless the site's time is over maxIgnoredGap ahead.
	gapSeenAt    time.Time
	savedGap     savedGap
	hasAskedPeer bool
}

// OpenElapsedClock continues from the time that was last saved in dataDirectory.
func OpenElapsedClock(site *SteadyClock, fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) *ElapsedClock {
	c := &ElapsedClock{site: site, fileSystem: fileSystem, path: filepath.Join(dataDirectory, elapsedTimeFileName), logger: logger}
	unixMilli, err := c.loadUnixMilli()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the saved time is ignored, and a leader's is used", "error", err)
	}
	c.advanceTo(unixMilli)
	c.savedSample, c.savedGap = c.sample, c.loadGap()
	return c
}

func encodeElapsedTime(unixMilli int64) []byte {
	return appendChecksum(fmt.Appendf(nil, elapsedTimeFormat, unixMilli))
}

func appendChecksum(line []byte) []byte {
	return fmt.Appendf(line, " %08x\n", needle.UpdateChecksum(0, line))
}

func (c *ElapsedClock) loadUnixMilli() (unixMilli int64, _ error) {
	contents, err := vfs.ReadFile(c.fileSystem, c.path)
	if err != nil {
		return 0, err
	}
	if _, err := fmt.Sscanf(string(contents), elapsedTimeFormat, &unixMilli); err != nil || string(contents) != string(encodeElapsedTime(unixMilli)) {
		return 0, errors.New(c.path + " is damaged, or of another version")
	}
	return unixMilli, nil
}

// FollowLeaders takes the leaders' later times while this member has a gap or no time, until ctx ends.
func (c *ElapsedClock) FollowLeaders(ctx context.Context, directory, peerDirectory *rpc.DirectoryClient) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, protocol.HeartbeatInterval) {
		if c.GetUnixMilli() == 0 || c.GetGap() > 0 {
			c.takePeerTime(pollUnixMilli(ctx, peerDirectory, protocol.GetElapsedTime, clockPollTimeout))
			c.advanceTo(pollUnixMilli(ctx, directory, protocol.GetElapsedTime, clockPollTimeout))
		}
	}
}

// SavePeriodically writes the time until ctx ends. A failure only lengthens the next gap. Before cluster version 3, a
// rollback to an older build could leave the file stale.
func (c *ElapsedClock) SavePeriodically(ctx context.Context, getClusterVersion func() cluster.Version) {
	for ctx.Err() == nil {
		delay := protocol.HeartbeatInterval
		if unixMilli := c.GetUnixMilli(); unixMilli != 0 && getClusterVersion() >= cluster.Version3 {
			delay = elapsedTimeSaveInterval
			if err := errors.Join(c.saveGap(), vfs.WriteFileAtomically(c.fileSystem, c.path, encodeElapsedTime(unixMilli))); err != nil {
				c.logger.Warn("the time was not saved", "error", err)
			}
		}
		wakeup.Sleep(ctx, delay)
	}
}

func (c *ElapsedClock) takePeerTime(unixMilli int64) {
	c.advanceTo(unixMilli)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasAskedPeer = true
}

func (c *ElapsedClock) advanceTo(unixMilli int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reading := time.UnixMilli(unixMilli); unixMilli != 0 && (c.sample == nil || reading.After(c.sample.GetTime())) {
		c.sample = c.site.Local.NewSample(reading)
	}
}

// InitializeTime starts a leader's clock at the site's time, if neither its file nor the other site had one.
func (c *ElapsedClock) InitializeTime() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if siteUnixMilli := c.site.GetUnixMilli(); c.sample == nil && c.hasAskedPeer && siteUnixMilli != 0 {
		c.sample = c.site.Local.NewSample(time.UnixMilli(siteUnixMilli))
	}
}

// GetUnixMilli returns zero if the time is unknown.
func (c *ElapsedClock) GetUnixMilli() int64 {
	unixMilli, _ := c.readTime()
	return unixMilli
}

// GetGap returns how far the site's time is ahead, or zero if either time is unknown.
func (c *ElapsedClock) GetGap() time.Duration {
	_, gap := c.readTime()
	return gap
}

// IsSiteBehind reports whether the site's time is unconfirmed, and over maxIgnoredGap before the saved time.
func (c *ElapsedClock) IsSiteBehind() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	siteUnixMilli := c.site.GetUnixMilli()
	return siteUnixMilli != 0 && c.checkSiteBehind(siteUnixMilli)
}

// checkSiteBehind is IsSiteBehind for a caller that holds mutex. It logs each change to true.
func (c *ElapsedClock) checkSiteBehind(siteUnixMilli int64) bool {
	siteTime, wasBehind := time.UnixMilli(siteUnixMilli), c.isSiteBehind
	isConfirmed, isKnown := c.site.GetConfirmation()
	c.isSiteBehind = (!isConfirmed || !isKnown) && c.savedSample != nil && c.savedSample.GetStep(siteTime) < -maxIgnoredGap
	if c.isSiteBehind && !wasBehind {
		c.logger.Warn("the site's time precedes the saved time, so this member gives gateways no time until the other site confirms it",
			"site_time", siteTime, "saved_time", c.savedSample.GetTime())
	}
	return c.isSiteBehind
}

func (c *ElapsedClock) readTime() (unixMilli int64, gap time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sample == nil {
		return 0, 0
	}
	if siteUnixMilli := c.site.GetUnixMilli(); siteUnixMilli != 0 && !c.checkSiteBehind(siteUnixMilli) {
		siteTime := time.UnixMilli(siteUnixMilli)
		if c.gapSeenAt.IsZero() {
			c.gapSeenAt = time.Now()
		}
		gap = c.sample.GetStep(siteTime)
		if gap <= maxIgnoredGap || time.Since(c.gapSeenAt) >= gapAcceptanceDelay || c.savedGap.isAccepted(gap, c.sample.GetTime()) {
			c.sample, c.gapSeenAt, gap = c.site.Local.NewSample(siteTime), time.Time{}, 0
			if c.savedSample != nil {
				c.savedSample = c.sample
			}
		}
	}
	return c.sample.GetTime().UnixMilli(), gap
}

// GetCorrection is SteadyClock.GetCorrection with an earlier time that does not exceed this clock's.
func (c *ElapsedClock) GetCorrection(wallTime time.Time) (earlier, later time.Duration) {
	earlier, later = c.site.GetCorrection(wallTime)
	if unixMilli := c.GetUnixMilli(); unixMilli != 0 {
		earlier = min(earlier, getClockOffset(unixMilli, wallTime))
	}
	return earlier, later
}
