package table

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
)

// Config holds the settings of a process that holds replicas.
type Config struct {
	// MaxSize is the size on disk from which a range refuses new rows.
	MaxSize units.Bytes `toml:"max_size"`
	// RangeSize is the size of its rows at which a range splits, and RangeLoad the lookups a second in one site, where a
	// write counts as four. They let the table grow beyond one range without an operator. Zero means never. See
	// journal/decisions/directory/ranges.md.
	RangeSize units.Bytes `toml:"range_size"`
	RangeLoad int         `toml:"range_load"`
	// TrimInterval separates the passes that remove the tombstones which both sites have. Zero means never.
	// Trimming frees 40 bytes for each delete. It is off because it can revive a deleted name after an unnoticed rollback of
	// both sites; turn it on if tombstones fill the disks. See journal/decisions/directory/tombstone-trimming.md.
	TrimInterval units.Duration `toml:"trim_interval"`
	// CacheSize bounds the block cache that the process's replicas share.
	CacheSize units.Bytes `toml:"cache_size"`
	// GarbageDelay is how long the object of a replaced or deleted name stays, for the downloads in progress.
	GarbageDelay units.Duration `toml:"garbage_delay"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		MaxSize: 64 * units.GiB, RangeSize: 32 * units.GiB, RangeLoad: 20_000,
		CacheSize: 512 * units.MiB, GarbageDelay: units.Duration(time.Hour),
	}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(validation.CheckMinimum("max_size", c.MaxSize, 1), validation.CheckMinimum("cache_size", c.CacheSize, units.MiB),
		validation.Check(c.RangeSize == 0 || c.RangeSize >= 256*units.KiB, "range_size", c.RangeSize, "0, or at least 256KiB"),
		validation.CheckMinimum("range_load", c.RangeLoad, 0),
		validation.Check(c.TrimInterval == 0 || c.TrimInterval >= units.Duration(time.Second), "trim_interval", c.TrimInterval, "0, or at least 1s"))
}
