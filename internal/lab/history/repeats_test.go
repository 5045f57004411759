package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyOrSignedURLTakesOneObject(t *testing.T) {
	const secondID, unexpectedError = "gave a second ID", "expected an acknowledgement"
	for name, group := range map[string]struct {
		key, path                   string
		conflictStatus, otherStatus int
	}{"key": {"key", "", 422, 409}, "signed URL": {"", "/signed", 409, 422}} {
		newAttempt := func(id string, seconds float64, modify func(*Event)) Event {
			attempt := newUploadWithID(id, seconds, seconds)
			attempt.IdempotencyKey, attempt.Path = group.key, group.path
			return modifyEvent(attempt, modify)
		}
		first := newAttempt("volume-first", 10, func(*Event) {})
		newRepeat := func(id string, seconds float64, reply Reply) Event {
			return newAttempt(id, seconds, func(e *Event) { e.Kind, e.Reply = Repeat, reply })
		}
		newConflict := func(seconds float64, status int) Event {
			return newAttempt("", seconds, func(e *Event) { e.Content.Seed, e.Reply = 5, Reply{Status: status} })
		}
		created := Reply{Status: 201}
		early, late := newRepeat("volume-second", 11, created), newRepeat("volume-second", 20, created)
		deletion := modifyEvent(newEvent(Delete, 15, 15, Reply{}), func(e *Event) { e.ID = first.ID })
		acknowledgedDeletion := modifyEvent(deletion, func(e *Event) { e.Reply.Status = 204 })
		newFault := func(kind Kind, seconds float64, url string) Event {
			return modifyEvent(newEvent(kind, seconds, seconds, Reply{}), func(e *Event) { e.URL = url })
		}
		t.Run(name, func(t *testing.T) {
			runRuleScenarios(t, map[string]ruleScenario{
				"first ID":                   {[]Event{first, newRepeat(first.ID, 20, created)}, ""},
				"second ID":                  {[]Event{first, late}, secondID},
				"second object":              {[]Event{first, newAttempt("volume-second", 20, func(e *Event) { e.Content.Seed++ })}, secondID},
				"after a delete":             {[]Event{first, deletion, late}, secondID},
				"deleted ID":                 {[]Event{first, acknowledgedDeletion, newRepeat(first.ID, 20, created)}, "deleted before"},
				"ID of an uncertain delete":  {[]Event{first, deletion, newRepeat(first.ID, 20, created)}, ""},
				"gone after a delete":        {[]Event{first, deletion, newRepeat("", 20, Reply{Status: 410})}, ""},
				"gone before a delete":       {[]Event{first, deletion, newRepeat("", 12, Reply{Status: 410})}, unexpectedError},
				"after a shutdown":           {[]Event{first, newFault(Shutdown, 15, ""), late}, secondID},
				"after a crash":              {[]Event{first, newFault(Crash, 15, ""), late}, secondID},
				"after an earlier crash":     {[]Event{first, newFault(Crash, 5, ""), late}, secondID},
				"after a data loss":          {[]Event{first, newFault(DataLoss, 15, ""), late}, ""},
				"after its register's loss":  {[]Event{first, {Kind: DataLoss, IdempotencyKey: group.key, Path: group.path}, late}, ""},
				"after another's loss":       {[]Event{first, {Kind: DataLoss, IdempotencyKey: "other"}, late}, secondID},
				"before a data loss":         {[]Event{first, late, newFault(DataLoss, 25, "")}, secondID},
				"too soon for a restart":     {[]Event{first, newFault(Crash, 10, ""), early}, secondID},
				"after the loss of one node": {[]Event{first, newFault(Crash, 14, "x"), newFault(DataLoss, 15, "x"), late}, secondID},
				"after the loss of two":      {[]Event{first, newFault(DataLoss, 14, "x"), newFault(DataLoss, 15, "y"), late}, ""},
				"conflict":                   {[]Event{first, newConflict(20, group.conflictStatus)}, ""},
				"conflict too early":         {[]Event{first, newConflict(5, group.conflictStatus)}, unexpectedError},
				"conflict's status":          {[]Event{first, newConflict(20, group.otherStatus)}, unexpectedError},
				"conflict with itself":       {[]Event{first, newRepeat("", 20, Reply{Status: group.conflictStatus})}, unexpectedError},
			})
		})
	}
}

func TestOneFirstAttemptMayHaveItsOwnID(t *testing.T) {
	const first, retry, secondID = "token=T, first=1", "token=T, first=1, retry", "gave a second ID"
	newAttempt := func(id string, seconds float64, attempt string) Event {
		return modifyEvent(newUploadWithID(id, seconds, seconds), func(e *Event) { e.IdempotencyKey, e.Attempt = "key", attempt })
	}
	ignored := modifyEvent(newAttempt("volume-a", 10, first), func(e *Event) { e.Kind = Ignored })
	runRuleScenarios(t, map[string]ruleScenario{
		"retry":            {[]Event{ignored, newAttempt("volume-b", 11, retry)}, ""},
		"replay":           {[]Event{ignored, newAttempt("volume-b", 11, first)}, ""},
		"two retries":      {[]Event{newAttempt("volume-b", 11, retry), newAttempt("volume-c", 12, retry)}, secondID},
		"replay and retry": {[]Event{ignored, newAttempt("volume-b", 11, first), newAttempt("volume-c", 12, retry)}, secondID},
	})
}

func TestEmptyObjectsWithDifferentSeedsAreEquivalent(t *testing.T) {
	require.True(t, Content{Seed: 4}.isEquivalent(Content{Seed: 8}))
	require.False(t, Content{Seed: 4}.isEquivalent(Content{Seed: 5}), "the seeds select different media types")
	require.False(t, Content{Seed: 4, Size: 100}.isEquivalent(Content{Seed: 8, Size: 100}))
}
