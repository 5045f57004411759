package validation

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChecksAcceptTheirBounds(t *testing.T) {
	require.NoError(t, AddSection("store", errors.Join(
		CheckPositive("count", 1), CheckMinimum("count", 2, 2), CheckRange("count", 1, 1, 3), CheckRange("count", 3, 1, 3),
		CheckChoice("mode", "b", "a", "b"),
	)))
}

func TestEveryErrorNamesItsFullKey(t *testing.T) {
	err := AddSection("store", errors.Join(
		CheckPositive("count", 0),
		CheckMinimum("timeout", time.Millisecond, time.Second),
		AddSection("background", errors.Join(CheckRange("share", math.NaN(), 0, 1), CheckChoice("mode", "c", "a", "b"))),
	))
	require.EqualError(t, err, `store.count is 0, expected more than 0
store.timeout is 1ms, expected at least 1s
store.background.share is NaN, expected 0 to 1
store.background.mode is "c", expected one of ["a" "b"]`)
}

func TestServerURLNeedsASchemeAndAHost(t *testing.T) {
	parsed, err := ParseServerURL(" https://gateway:8080/prefix/ ")
	require.NoError(t, err)
	require.Equal(t, "https://gateway:8080/prefix", parsed.String())
	for _, text := range []string{"", "gateway:8080", "ftp://gateway", "http://", "http://gateway:port"} {
		_, err := ParseServerURL(text)
		require.ErrorContains(t, err, "is not of the form", text)
	}
}
