package iosched

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/mipic/haystore/internal/config/validation"
)

// maxPacedRequestTime lets a job report progress within the directory's jobStallTimeout.
const maxPacedRequestTime = time.Minute

// Config holds the settings of a disk's scheduler.
type Config struct {
	// Pacing makes background work yield to foreground work. Turning it off finishes jobs sooner at the cost of
	// read latency, and is meant for comparisons: see journal/decisions/store/disk-queue.md.
	Pacing bool `toml:"pacing"`
	// MaxShare bounds the fraction of time in which a disk with foreground work transfers background bytes.
	// Repairs get twice as much.
	MaxShare float64 `toml:"max_share"`
	// MaxIOPS is the limit on requests per second of a rate-limited volume, which looks fast until the limit is
	// reached. Zero suits physical disks. See journal/decisions/store/disk-queue.md.
	MaxIOPS int `toml:"max_iops"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config { return Config{Pacing: true, MaxShare: 0.25} }

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	minIOPS := math.Ceil(MaxRequestBytes / PieceBytes / (c.MaxShare * maxPacedRequestTime.Seconds()))
	return errors.Join(
		validation.Check(c.MaxShare > 0 && c.MaxShare <= 1, "max_share", c.MaxShare, "more than 0 and at most 1"),
		validation.CheckMinimum("max_iops", c.MaxIOPS, 0),
		validation.Check(c.GetPacedRequestTime() == 0 || float64(c.MaxIOPS) >= minIOPS, "max_iops", c.MaxIOPS,
			fmt.Sprintf("0, or at least %.0f with max_share %v, since jobs would time out", minIOPS, c.MaxShare)),
	)
}

// GetPacedRequestTime returns how long MaxIOPS makes a transfer of MaxRequestBytes take beside foreground work, or zero
// if it sets no limit.
func (c Config) GetPacedRequestTime() time.Duration {
	if !c.Pacing || c.MaxIOPS <= 0 || c.MaxShare <= 0 {
		return 0
	}
	return time.Duration(float64(MaxRequestBytes/PieceBytes*time.Second) / (float64(c.MaxIOPS) * c.MaxShare))
}
