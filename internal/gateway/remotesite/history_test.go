package remotesite

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilenceIsMeasuredFromTheFirstUnansweredProbe(t *testing.T) {
	timeout := int(silenceTimeout.Milliseconds())
	for name, test := range map[string]struct {
		pollMilliseconds        []int
		lastAnsweredMillisecond int
		expectsSilence          bool
	}{
		"no poll":                          {nil, 0, false},
		"just before the timeout":          {[]int{100, 300, 500, 99 + timeout}, 0, false},
		"at the timeout":                   {[]int{100, 300, 500, 100 + timeout}, 0, true},
		"the first probe is answered":      {[]int{100, 300, 500, 700, 100 + timeout}, 100, false},
		"a reply to an earlier request":    {[]int{100, 300, 500, 700, 100 + timeout}, 99, true},
		"first poll after a long idleness": {[]int{60_000}, 0, false},
		"a pause of the machine":           {[]int{100, 60_000, 60_200}, 0, false},
		"a cut during that pause":          {[]int{100, 60_000, 60_200, 60_400}, 0, true},
		"an earlier poll ends last":        {[]int{300, 500, 100 + timeout, 100}, 0, true},
	} {
		var history pollHistory
		for _, millisecond := range test.pollMilliseconds {
			history.recordPoll(time.Duration(millisecond) * time.Millisecond)
		}
		unanswered := history.listUnanswered(time.Duration(test.lastAnsweredMillisecond) * time.Millisecond)
		require.Equal(t, test.expectsSilence, unanswered.isSilent(), name)
	}
}

func TestHistoryIsBoundedDuringAnOutage(t *testing.T) {
	var history pollHistory
	for index := range 1000 {
		history.recordPoll(time.Duration(index+1) * pollInterval)
	}
	require.Less(t, len(history), 50)
	require.True(t, history.isSilent())
}
