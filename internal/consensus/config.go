package consensus

import (
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/units"
)

// Config holds a member's settings.
type Config struct {
	// ElectionTimeout is how long a leader may be silent before a follower campaigns. All other protocol
	// intervals are multiples of one tenth of it.
	ElectionTimeout units.Duration `toml:"election_timeout"`
	// LogSize bounds the applied log that is kept, in memory and on disk, for members that lag. Up to four times
	// as much is kept while a live member still needs it.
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
		SnapshotRate:    64 * units.MiB,
		CacheSize:       512 * units.MiB,
	}
}

// Validate reports the first unusable setting.
func (c Config) Validate() error {
	switch {
	case c.ElectionTimeout.Get() < 50*time.Millisecond:
		return fmt.Errorf("election_timeout is %s, expected at least 50ms", c.ElectionTimeout)
	case c.LogSize < units.KiB:
		return fmt.Errorf("log_size is %s, expected at least 1KiB", c.LogSize)
	case c.SnapshotRate < 64*units.KiB:
		return fmt.Errorf("snapshot_rate is %s, expected at least 64KiB", c.SnapshotRate)
	case c.CacheSize < units.MiB:
		return fmt.Errorf("cache_size is %s, expected at least 1MiB", c.CacheSize)
	}
	return nil
}
