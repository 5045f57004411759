package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestSupportIsThatOfTheOldestPresentProcess(t *testing.T) {
	older, newer := cluster.Build{Name: "v2", OldestVersion: 1, NewestVersion: 2}, cluster.Build{NewestVersion: 3}
	upgraded, absent := process{build: newer}, process{silence: time.Minute}
	for name, test := range map[string]struct {
		processes []process
		expected  support
	}{
		"no process":         {nil, support{version: 3}},
		"all upgraded":       {[]process{upgraded, upgraded}, support{version: 3}},
		"one older":          {[]process{upgraded, {name: "x", build: older}}, support{2, "node x runs build v2 (cluster versions 1 to 2)"}},
		"one restarting":     {[]process{upgraded, {name: "x", build: newer, silence: 30 * time.Second}}, support{0, "node x does not answer"}},
		"one refusing calls": {[]process{upgraded, {name: "x"}}, support{0, "node x runs an older build or has not reported yet"}},
		"minority absent":    {[]process{upgraded, upgraded, absent}, support{version: 3}},
		"half absent":        {[]process{upgraded, absent}, support{0, "1 of 2 nodes do not answer"}},
	} {
		require.Equal(t, test.expected, support{version: 3}.restrictTo("node", test.processes, time.Minute), name)
	}
}
