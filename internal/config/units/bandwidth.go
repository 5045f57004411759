package units

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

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
