package detector

import (
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/units"
)

// Config holds the detector's settings.
type Config struct {
	// DownAfter is how long a silent node or a lost disk is suspect before it is down.
	DownAfter units.Duration `toml:"down_after"`
	// RepairGrace is how long a node or disk is down before its copies are rebuilt elsewhere.
	RepairGrace units.Duration `toml:"repair_grace"`
	// SlowSync is the median sync latency below which no disk is slow, however fast the others are.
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

// Validate reports the first unusable setting.
func (c Config) Validate() error {
	switch {
	case c.DownAfter < 0 || c.RepairGrace < 0:
		return fmt.Errorf("down_after is %s and repair_grace is %s, expected neither to be negative", c.DownAfter, c.RepairGrace)
	case c.SlowSync <= 0:
		return fmt.Errorf("slow_sync is %s, expected a positive duration", c.SlowSync)
	case c.MassFailurePercent < 1 || c.MassFailurePercent > 100:
		return fmt.Errorf("mass_failure_percent is %d, expected 1 to 100", c.MassFailurePercent)
	}
	return nil
}
