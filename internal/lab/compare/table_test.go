package compare

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableShowsMediansRangesAndRatios(t *testing.T) {
	var results table
	for _, value := range []float64{30, 10, 20} {
		results.addValue("read", "haystore", figure{"µs", value, false})
		results.addValue("read", "haystore", figure{"rate", 100 * value, true})
		results.addValue("read", "peer", figure{"µs", 3 * value, false})
		results.addValue("read", "peer", figure{"rate", 200 * value, true})
	}
	results.addValue("mix", "peer", figure{"p99", math.Inf(1), false})
	var output strings.Builder
	results.writeMarkdown(&output)
	require.Equal(t, `| scenario | figure | haystore | peer |
| --- | --- | --- | --- |
| read | µs | 20 (10-30) | 60 (30-90) **3.00x** |
| read | rate | 2000 (1000-3000) | 4000 (2000-6000) **0.50x** |
| mix | p99 |  | miss (miss-miss) |
`, output.String())
}
