package clock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBootIDDiffersBetweenTimeNamespaces(t *testing.T) {
	require.Equal(t, "boot", formatBootID("boot", ""))
	require.Equal(t, "boot", formatBootID("boot", "monotonic          75         0\nboottime            0         0\n"))
	require.Equal(t, "boot 75 0", formatBootID("boot", "monotonic           0         0\nboottime           75         0\n"))
	require.Empty(t, formatBootID("", "boottime           75         0\n"))
}
