package consensus

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
)

// Config holds a member's settings.
type Config struct {
	// ElectionTimeout is how long a leader may be silent before a follower campaigns. All other protocol
	// intervals are multiples of one tenth of it.
	ElectionTimeout units.Duration `toml:"election_timeout"`
	// LogSize bounds the applied log that is kept, in memory and on disk, for members that lag. A leader
	// keeps more on disk while a live member still needs it.
	LogSize units.Bytes `toml:"log_size"`
	// SnapshotRate is how many bytes per second a member sends in snapshots.
	SnapshotRate units.Bytes `toml:"snapshot_rate"`
	// CacheSize bounds Pebble's block cache.
	CacheSize units.Bytes `toml:"cache_size"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		ElectionTimeout: units.Duration(time.Second),
		LogSize:         64 * units.MiB,
		SnapshotRate:    256 * units.MiB,
		CacheSize:       512 * units.MiB,
	}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.CheckMinimum("election_timeout", c.ElectionTimeout.Get(), 50*time.Millisecond),
		validation.CheckMinimum("log_size", c.LogSize, units.KiB),
		validation.CheckMinimum("snapshot_rate", c.SnapshotRate, 64*units.KiB),
		validation.CheckMinimum("cache_size", c.CacheSize, units.MiB),
	)
}
