package bench

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/fakegateway"
)

func TestStepsHaveTheirOwnModesAndScaledSizes(t *testing.T) {
	const sizeDivisor = 100
	generator := startGenerator(t, fakegateway.Start(t, 2), func(config *Config) { config.SizeDivisor, config.ClipFraction = sizeDivisor, 1 })
	steps := []Step{{Mode: ModeUpload, Duration: 300 * time.Millisecond, Rate: 300}, {Mode: ModeRead, Duration: time.Hour, ClientCount: 4, RequestCount: 50}}
	var mutex sync.Mutex
	counts := [2]map[Class]int{{}, {}}
	generator.RunSteps(t.Context(), time.Now(), steps, func(stepIndex int, sample Sample) {
		mutex.Lock()
		defer mutex.Unlock()
		counts[stepIndex][sample.Class]++
		assert.NoError(t, sample.Err)
		assert.LessOrEqual(t, sample.ByteCount, int64(maxClipSize/sizeDivisor))
	})
	require.Len(t, counts[0], 1)
	require.Positive(t, counts[0][ClipUpload])
	require.Len(t, counts[1], 1)
	require.InDelta(t, 50, counts[1][ClipRead], float64(steps[1].ClientCount))
}
