package units

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestBytesParseDecimalAndBinaryUnits(t *testing.T) {
	for text, expected := range map[string]Bytes{"0": 0, "4096": 4096, "150KB": 150_000, "256MiB": 256 * MiB, "32 GiB": 32 * GiB, "1.5kib": 1536} {
		var parsed Bytes
		require.NoError(t, parsed.Set(text))
		require.Equal(t, expected, parsed, text)
	}
}

func TestBytesAreFormattedExactly(t *testing.T) {
	for size, expected := range map[Bytes]string{0: "0B", 150_000: "150000B", KiB: "1KiB", 1536 * KiB: "1536KiB", 32 * GiB: "32GiB", 2048 * GiB: "2TiB"} {
		require.Equal(t, expected, size.String())
	}
}

func TestInvalidTextIsRefusedAndChangesNothing(t *testing.T) {
	for _, text := range []string{"", "-1", "12 parsecs", "MiB", "8EiB", "1e30", "1,5GiB", "1,024", "0.4"} {
		size := KiB
		require.ErrorContains(t, size.UnmarshalText([]byte(text)), "is not a size", text)
		require.Equal(t, KiB, size)
	}
	for _, text := range []string{"", "-1s", "10", "3d"} {
		duration := Duration(time.Second)
		require.ErrorContains(t, duration.UnmarshalText([]byte(text)), "is not a duration", text)
		require.Equal(t, time.Second, duration.Get())
	}
}

func TestFormattedValuesParseBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := Bytes(rapid.Int64Range(0, 1<<32).Draw(t, "count")) << rapid.IntRange(0, 30).Draw(t, "shift")
		text, _ := size.MarshalText()
		var parsedSize Bytes
		require.NoError(t, parsedSize.UnmarshalText(text))
		require.Equal(t, size, parsedSize)

		duration := Duration(rapid.Int64Range(0, math.MaxInt64).Draw(t, "duration"))
		text, _ = duration.MarshalText()
		var parsedDuration Duration
		require.NoError(t, parsedDuration.UnmarshalText(text))
		require.Equal(t, duration, parsedDuration)
	})
}
