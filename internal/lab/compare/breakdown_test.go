package compare

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/lab/bench"
)

func TestParsePhase(t *testing.T) {
	for _, expected := range []phase{
		{text: "mix:100:8", workload: "mix", requestCount: 100, clientCount: 8},
		{text: "hot-clip:100:50/s", workload: "hot-clip", requestCount: 100, rate: 50},
	} {
		parsed, err := parsePhase(expected.text)
		require.NoError(t, err)
		assert.Equal(t, expected, parsed)
	}
	for _, text := range []string{"", "mix:100", "mix:0:8", "mix:100:0/s", "other:100:8"} {
		_, err := parsePhase(text)
		assert.Error(t, err, text)
	}
}

func TestClassifyStacksCountsEachNodeSampleOnce(t *testing.T) {
	b := breakdown{roles: map[int]string{1: "nodes", 2: "link"}}
	stacks := "1 \n\tff asm_exc_page_fault\n\tff sock_read_iter\n\n" +
		"1 \n\tff sock_read_iter\n\tff do_syscall_64\n\n" +
		"2 \n\tff sock_read_iter\n\n" +
		"1 \n\tff main.run\n\n"
	assert.Equal(t, map[string]float64{"page faults": 1, "socket receives": 1, "other Go code": 1}, b.classifyStacks(stacks))
}

func TestTimelineUsesOnlyTheIntervalsOfARequest(t *testing.T) {
	start := time.Now()
	threads := timeline{
		times: []time.Time{start, start.Add(time.Second), start.Add(2 * time.Second), start.Add(3 * time.Second)},
		usage: map[int][]processUsage{1: {{0, 0}, {1, 0}, {1.5, 2}, {9, 9}}},
	}
	sample := bench.Sample{DueTime: start.Add(1100 * time.Millisecond), Latency: time.Millisecond}
	assert.Equal(t, processUsage{running: 0.5, runnable: 2}, threads.getMeanThreads(1, sample))
}
