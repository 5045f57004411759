package iosched

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/units"
	"github.com/mipic/haystore/internal/validation"
)

// Config holds the settings of a disk's scheduler.
type Config struct {
	// Pacing makes background work yield to foreground work. Turning it off finishes jobs sooner at the cost of
	// read latency, and is meant for comparisons: see journal/background-pacing.md.
	Pacing bool `toml:"pacing"`
	// LatencyRatio is the target for read p99 with background work, relative to read p99 without it.
	LatencyRatio float64 `toml:"latency_ratio"`
	// MinDelay is the added read latency that is acceptable however fast the disk is.
	MinDelay units.Duration `toml:"min_delay"`
	// MaxShare bounds the fraction of time that background work takes on a disk with foreground work.
	MaxShare float64 `toml:"max_share"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{Pacing: true, LatencyRatio: 1.2, MinDelay: units.Duration(300 * time.Microsecond), MaxShare: 0.25}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.Check(c.LatencyRatio > 1, "latency_ratio", c.LatencyRatio, "more than 1"),
		validation.Check(c.MaxShare > 0 && c.MaxShare <= 1, "max_share", c.MaxShare, "more than 0 and at most 1"),
	)
}
