package link

import (
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/config/units"
)

// Conditions describe the link. The zero value forwards at once.
type Conditions struct {
	RoundTrip time.Duration `json:"round_trip_ns"`
	// Jitter is the largest random addition to a round trip.
	Jitter time.Duration `json:"jitter_ns"`
	// Bandwidth caps each direction.
	Bandwidth Bandwidth `json:"bandwidth_bits"`
	// CutFrom is indexed by the sending site.
	CutFrom [2]bool `json:"cut_from"`
}

// Validate refuses negative values.
func (c Conditions) Validate() error {
	if c.RoundTrip < 0 || c.Jitter < 0 || c.Bandwidth < 0 {
		return fmt.Errorf("round trip is %s, jitter %s and bandwidth %s, expected no negative value", c.RoundTrip, c.Jitter, c.Bandwidth)
	}
	return nil
}

// Status is the link's conditions and counters.
type Status struct {
	Conditions Conditions `json:"conditions"`
	// BytesFrom counts the delivered bytes by sending site.
	BytesFrom   [2]int64 `json:"bytes_from"`
	TunnelCount int64    `json:"tunnel_count"`
}

// Bandwidth is in bits per second.
type Bandwidth = units.Bandwidth
