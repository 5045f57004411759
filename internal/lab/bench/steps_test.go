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
	generator := startGenerator(t, fakegateway.Start(t, 2), func(config *Config) {
		config.SizeDivisor, config.ClipFraction, config.Warmup = sizeDivisor, 1, time.Second
	})
	steps := []Step{{Mode: ModeUpload, Duration: 300 * time.Millisecond, Rate: 300}, {Mode: ModeRead, Duration: time.Hour, ClientCount: 4, RequestCount: 50}}
	var mutex sync.Mutex
	counts := [2]map[Class]int{{}, {}}
	start := time.Now()
	generator.RunSteps(t.Context(), start, steps, func(stepIndex int, sample Sample) {
		mutex.Lock()
		defer mutex.Unlock()
		counts[stepIndex][sample.Class]++
		assert.NoError(t, sample.Err)
		assert.False(t, sample.DueTime.Before(start), "a step has no warmup")
		assert.LessOrEqual(t, sample.ByteCount, int64(maxClipSize/sizeDivisor))
	})
	require.Len(t, counts[0], 1)
	require.Positive(t, counts[0][ClipUpload])
	require.Len(t, counts[1], 1)
	require.InDelta(t, 50, counts[1][ClipRead], float64(steps[1].ClientCount))
}
