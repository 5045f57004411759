package history

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListingHasEveryLiveObjectAndNoDeletedOne(t *testing.T) {
	listed := []ListedObject{{ID: testID}}
	unanswered, deletion := newEvent(Delete, 2, 2, Reply{}), newEvent(Delete, 2, 3, Reply{Status: 204})
	check := func(listed []ListedObject, events ...Event) []Violation {
		orphans, violations := CheckListing(append(events, newUpload(0, 1)), listed)
		require.Empty(t, orphans)
		return violations
	}
	require.Empty(t, check(listed))
	require.Empty(t, check(listed, unanswered))
	require.Empty(t, check(nil, unanswered))
	require.Empty(t, check(nil, deletion))
	requireViolation(t, "live object is not listed", check(nil))
	requireViolation(t, "deleted object is listed", check(listed, deletion))
}

func TestOrphanNeedsALostReplyOrALossAtItsGateway(t *testing.T) {
	listed := []ListedObject{{ID: testID}, {"orphan", testContent.Size, origin.Add(10 * time.Second)}}
	newFailedUpload := func(seconds float64, reply Reply) Event {
		return modifyEvent(newRefusedUpload(seconds, seconds), func(e *Event) { e.Content, e.Reply = testContent, reply })
	}
	reset, crash := Reply{TransportError: "reset"}, newEvent(Crash, 11, 11, Reply{})
	const unexplained = "explains an orphan"
	for name, scenario := range map[string]ruleScenario{
		"lost reply":               {[]Event{newFailedUpload(10.5, reset)}, ""},
		"crash":                    {[]Event{crash}, ""},
		"data loss":                {[]Event{newEvent(DataLoss, 60, 60, Reply{})}, ""},
		"lost reply, wrong clock":  {[]Event{newFailedUpload(12, reset), newEvent(ClockStep, 11, 13, Reply{})}, ""},
		"long pause":               {[]Event{newEvent(Pause, 10.55, 13.1, Reply{})}, ""},
		"short pause":              {[]Event{newEvent(Pause, 10.55, 13, Reply{})}, unexplained},
		"late pause":               {[]Event{newEvent(Pause, 12, 20, Reply{})}, unexplained},
		"no fault":                 {nil, unexplained},
		"rejected upload":          {[]Event{newFailedUpload(10.5, refusal)}, unexplained},
		"lost reply at other time": {[]Event{newFailedUpload(12, reset)}, unexplained},
		"lost reply of other size": {[]Event{modifyEvent(newFailedUpload(10.5, reset), func(e *Event) { e.Content.Size++ })}, unexplained},
		"graceful shutdown":        {[]Event{newEvent(Shutdown, 10, 11, Reply{})}, unexplained},
		"late crash":               {[]Event{newEvent(Crash, 13, 13, Reply{})}, unexplained},
		"late data loss":           {[]Event{newEvent(DataLoss, 200, 200, Reply{})}, unexplained},
		"crash of another gateway": {[]Event{modifyEvent(crash, func(e *Event) { e.URL = "other" })}, unexplained},
	} {
		t.Run(name, func(t *testing.T) {
			orphans, violations := CheckListing(append(scenario.events, newUpload(10.5, 10.6)), listed)
			require.Equal(t, listed[1:], orphans)
			requireViolation(t, scenario.expectedReason, violations)
		})
	}
}

func TestMalformedListingIsAnError(t *testing.T) {
	const header = "id,size,uploaded_at\n"
	listed, err := ParseListing(strings.NewReader(header + "a,18,2027-01-01T00:00:00Z\n"))
	require.NoError(t, err)
	require.Equal(t, []ListedObject{{"a", 18, origin}}, listed)
	for _, output := range []string{"", "id,size\na,18\n", header + "a,18,yesterday\n", header + "a,large,2027-01-06T12:00:00Z\n"} {
		_, err := ParseListing(strings.NewReader(output))
		require.Error(t, err, output)
	}
}
