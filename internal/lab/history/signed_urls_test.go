package history

import (
	"testing"
)

func TestSignedURLRules(t *testing.T) {
	// withExpiry gives the event a URL that was signed at 0 s and expires at 100 s.
	withExpiry := func(event Event) []Event {
		event.URLExpiresUnix, event.URLLifetimeSeconds = origin.Unix()+100, 100
		return []Event{event}
	}
	forbidden := Reply{Status: 403}
	newForbiddenUpload := func(seconds float64) Event {
		return modifyEvent(newRefusedUpload(seconds, seconds), func(e *Event) { e.Reply = forbidden })
	}
	runRuleScenarios(t, map[string]ruleScenario{
		"signed":                  {withExpiry(newEvent(Sign, 0.5, 0.6, Reply{Status: 200})), ""},
		"signing is refused":      {[]Event{newEvent(Sign, 0, 1, refusal)}, ""},
		"signing fails":           {[]Event{newEvent(Sign, 0, 1, Reply{Status: 404})}, "expected a URL"},
		"expiry is early":         {withExpiry(newEvent(Sign, 2, 3, Reply{Status: 200})), "expected a URL"},
		"expiry is late":          {withExpiry(newEvent(Sign, -2, -1, Reply{Status: 200})), "expected a URL"},
		"read":                    {withExpiry(newCorrectRead(89)), ""},
		"max-age is too long":     {withExpiry(newCorrectRead(91)), "after its expiry"},
		"s-maxage is too long":    {withExpiry(modifyEvent(newCorrectRead(50), func(e *Event) { e.Reply.CacheControl += ", s-maxage=60" })), "after its expiry"},
		"expired read":            {withExpiry(newEvent(Get, 99, 100, forbidden)), ""},
		"read is refused early":   {withExpiry(newEvent(Get, 98, 99, forbidden)), "expected the object"},
		"unsigned read":           {[]Event{newEvent(Get, 99, 100, forbidden)}, "expected the object"},
		"upload starts in time":   {withExpiry(newOtherUpload(99, 105)), ""},
		"upload starts late":      {withExpiry(newOtherUpload(100, 105)), "after its expiry"},
		"expired upload":          {withExpiry(newForbiddenUpload(100)), ""},
		"upload is refused early": {withExpiry(newForbiddenUpload(99)), "expected an acknowledgement"},
	})
}

func TestForbiddenRequestRules(t *testing.T) {
	newRequest := func(reply Reply) []Event {
		return []Event{modifyEvent(newEvent(Forbidden, 2, 3, reply), func(e *Event) { e.ExpectedStatus = 413 })}
	}
	runRuleScenarios(t, map[string]ruleScenario{
		"refused":         {newRequest(Reply{Status: 413}), ""},
		"retryable error": {newRequest(refusal), ""},
		"no answer":       {newRequest(Reply{TransportError: "reset"}), ""},
		"other status":    {newRequest(Reply{Status: 403}), "expected status 413"},
		"accepted":        {newRequest(Reply{Status: 201, TransportError: "reset"}), "expected status 413"},
	})
}
