package link

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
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

// Bandwidth is a rate in bits per second, and a flag value. Zero means unlimited.
type Bandwidth int64

func (b Bandwidth) String() string {
	if b == 0 {
		return "unlimited"
	}
	return strings.ReplaceAll(humanize.SI(float64(b), "bit"), " ", "")
}

// Set accepts "unlimited", "0" or a decimal rate such as "1Gbit" or "2.5Mbit/s".
func (b *Bandwidth) Set(text string) error {
	if text == "unlimited" || text == "0" {
		*b = 0
		return nil
	}
	quantity, hasUnit := strings.CutSuffix(strings.ToLower(strings.TrimSuffix(text, "/s")), "bit")
	bitCount, err := humanize.ParseBytes(quantity)
	if !hasUnit || err != nil || bitCount > math.MaxInt64 {
		return fmt.Errorf("%q is not a bandwidth such as \"100Mbit\", \"1Gbit\" or \"unlimited\"", text)
	}
	*b = Bandwidth(bitCount)
	return nil
}

// Type names the flag's value in usage messages.
func (*Bandwidth) Type() string { return "rate" }
