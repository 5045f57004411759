package machine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCPULoadIsAShare(t *testing.T) {
	load := new(CPUMeter).GetLoad()
	require.Positive(t, load)
	require.LessOrEqual(t, load, 1.0)
}
