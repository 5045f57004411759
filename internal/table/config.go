package table

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
)

// Config holds the settings of a member.
type Config struct {
	// MaxSize is the size on disk from which the table refuses new rows.
	MaxSize units.Bytes `toml:"max_size"`
	// CacheSize bounds Pebble's block cache.
	CacheSize units.Bytes `toml:"cache_size"`
	// GarbageDelay is how long the object of a replaced or deleted name stays, for the downloads in progress.
	GarbageDelay units.Duration `toml:"garbage_delay"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{MaxSize: 24 * units.GiB, CacheSize: 512 * units.MiB, GarbageDelay: units.Duration(time.Hour)}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(validation.CheckMinimum("max_size", c.MaxSize, 1), validation.CheckMinimum("cache_size", c.CacheSize, units.MiB))
}
