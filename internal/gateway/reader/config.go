package reader

import (
	"errors"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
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
	// DegradedRead is the path to try first when a needle's holders fail. The other one backs it up. Decoding is
	// faster. Choose DegradedRemote where a small site has no seeks to spare; see journal/decisions/gateway/degraded-reads.md.
	DegradedRead string `toml:"degraded_read"`
	// MinHedgeDelay is the least time after which a read is also sent to the next source.
	MinHedgeDelay units.Duration `toml:"min_hedge_delay"`
	// HedgePercent bounds the hedges, after an initial burst, as a share of the reads that leave memory.
	HedgePercent int `toml:"hedge_percent"`
	// PeerHistory makes the gateway avoid a peer for two seconds after a slow or failed call. Turn it off to measure
	// with few nodes what a site of 1,500 does, where that history is nearly empty. See journal/decisions/gateway/read-policy.md.
	PeerHistory bool `toml:"peer_history"`
}

// DefaultConfig returns the production defaults.
func DefaultConfig() Config {
	return Config{
		CacheSize: 128 * units.MiB, DegradedRead: DegradedDecode,
		MinHedgeDelay: units.Duration(10 * time.Millisecond), HedgePercent: 10, PeerHistory: true,
	}
}

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	return errors.Join(
		validation.CheckChoice("degraded_read", c.DegradedRead, DegradedRemote, DegradedDecode),
		validation.CheckPositive("min_hedge_delay", c.MinHedgeDelay),
		validation.CheckRange("hedge_percent", c.HedgePercent, 1, 100),
	)
}
