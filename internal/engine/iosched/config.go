package iosched

import (
	"errors"

	"github.com/mipic/haystore/internal/config/validation"
)

// Config holds the settings of a disk's scheduler.
type Config struct {
	// Pacing makes background work yield to foreground work. Turning it off finishes jobs sooner at the cost of
	// read latency, and is meant for comparisons: see journal/disk-queue.md.
	Pacing bool `toml:"pacing"`
	// MaxShare bounds the fraction of time in which a disk with foreground work transfers background bytes.
	// Repairs get twice as much.
	MaxShare float64 `toml:"max_share"`
	// MaxIOPS is the limit on requests per second of a rate-limited volume, which looks fast until the limit is
	// reached. Zero suits physical disks. See journal/disk-queue.md.
	MaxIOPS int `toml:"max_iops"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config { return Config{Pacing: true, MaxShare: 0.25} }

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.Check(c.MaxShare > 0 && c.MaxShare <= 1, "max_share", c.MaxShare, "more than 0 and at most 1"),
		validation.CheckMinimum("max_iops", c.MaxIOPS, 0),
	)
}
