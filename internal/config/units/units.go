// Package units provides quantities that settings and flags spell as text, such as "20ms" and "256MiB".
package units

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
)

// Duration is a time.Duration that parses from text.
type Duration time.Duration

// Get returns the value as a time.Duration.
func (d Duration) Get() time.Duration { return time.Duration(d) }

func (d Duration) String() string { return d.Get().String() }

// MarshalText formats the duration as time.Duration does.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText accepts a non-negative duration such as "90s" or "720h".
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf("%q is not a duration such as \"20ms\", \"90s\" or \"720h\"", text)
	}
	*d = Duration(parsed)
	return nil
}

// Bytes is a size that parses from text. With Set and Type it is also a flag value.
type Bytes int64

// Binary multiples.
const (
	KiB Bytes = 1 << (10 * (iota + 1))
	MiB
	GiB
)

// String formats the size exactly, in the largest binary unit that divides it.
func (b Bytes) String() string {
	for index, suffix := range []string{"TiB", "GiB", "MiB", "KiB"} {
		if unit := Bytes(1) << (40 - 10*index); b != 0 && b%unit == 0 {
			return strconv.FormatInt(int64(b/unit), 10) + suffix
		}
	}
	return strconv.FormatInt(int64(b), 10) + "B"
}

// MarshalText formats the size as String does.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText accepts a size such as "4096", "150KB" or "32 GiB".
func (b *Bytes) UnmarshalText(text []byte) error {
	if bytes.ContainsRune(text, ',') { // humanize would drop it, and read "1,5GiB" as 15 GiB
		return fmt.Errorf("%q is not a size: a comma is ambiguous; write decimals with a point, and no thousands separator", text)
	}
	parsed, err := humanize.ParseBytes(string(text))
	if err != nil || parsed > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as \"4096\", \"150KB\" or \"32GiB\"", text)
	}
	if parsed == 0 && bytes.ContainsAny(text, "123456789") { // zero often means no limit
		return fmt.Errorf("%q is not a size: it is less than one byte; add a unit such as GiB", text)
	}
	*b = Bytes(parsed)
	return nil
}

// Set parses a flag's value.
func (b *Bytes) Set(text string) error { return b.UnmarshalText([]byte(text)) }

// Type names the flag's value in usage messages.
func (*Bytes) Type() string { return "size" }
