package reader

import (
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/units"
)

// The values of Config.DegradedRead.
const (
	// DegradedRemote fetches the needle from the other site: one seek, but link bytes and a round trip.
	DegradedRemote = "remote"
	// DegradedDecode reconstructs the needle from four local fragments: four seeks, and no link.
	DegradedDecode = "decode"
)

// Config holds the read path's settings.
type Config struct {
	// CacheSize bounds the cache of popular needles that other nodes hold. Zero turns it off.
	CacheSize units.Bytes `toml:"cache_size"`
	// DegradedRead is the path to try first when a needle's holders fail. The other one backs it up.
	DegradedRead string `toml:"degraded_read"`
	// MinHedgeDelay is the least time after which a read is also sent to the next source.
	MinHedgeDelay units.Duration `toml:"min_hedge_delay"`
	// HedgePercent bounds the hedges, after an initial burst, as a share of the reads that leave memory.
	HedgePercent int `toml:"hedge_percent"`
}

// DefaultConfig returns the production defaults.
func DefaultConfig() Config {
	return Config{
		CacheSize: 128 * units.MiB, DegradedRead: DegradedRemote,
		MinHedgeDelay: units.Duration(10 * time.Millisecond), HedgePercent: 10,
	}
}

// Validate checks the settings.
func (c Config) Validate() error {
	switch {
	case c.DegradedRead != DegradedRemote && c.DegradedRead != DegradedDecode:
		return fmt.Errorf("degraded_read is %q, expected %q or %q", c.DegradedRead, DegradedRemote, DegradedDecode)
	case c.MinHedgeDelay <= 0:
		return fmt.Errorf("min_hedge_delay is %s, expected more than 0", c.MinHedgeDelay)
	case c.HedgePercent < 1 || c.HedgePercent > 100:
		return fmt.Errorf("hedge_percent is %d, expected 1 to 100", c.HedgePercent)
	}
	return nil
}
