package detector

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
)

// Config holds the detector's settings.
type Config struct {
	// DownAfter is how long a silent node or a lost disk is suspect before it is down.
	DownAfter units.Duration `toml:"down_after"`
	// RepairGrace is how long a node or disk is down before its shards are rebuilt elsewhere.
	RepairGrace units.Duration `toml:"repair_grace"`
	// SlowSync is the sync latency below which no disk is slow, however fast the others are.
	SlowSync units.Duration `toml:"slow_sync"`
	// MassFailurePercent is the share of failing nodes above which repair pauses. Fewer than three failing nodes
	// never pause it, and neither do nodes whose repair is already due. 100 turns the pause off.
	MassFailurePercent int `toml:"mass_failure_percent"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config {
	return Config{
		DownAfter:          units.Duration(10 * time.Second),
		RepairGrace:        units.Duration(10 * time.Minute),
		SlowSync:           units.Duration(150 * time.Millisecond),
		MassFailurePercent: 30,
	}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.CheckMinimum("down_after", c.DownAfter, 0),
		validation.CheckMinimum("repair_grace", c.RepairGrace, 0),
		validation.CheckPositive("slow_sync", c.SlowSync),
		validation.CheckRange("mass_failure_percent", c.MassFailurePercent, 1, 100),
	)
}
