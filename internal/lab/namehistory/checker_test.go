package namehistory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/gateway/names"
)

func TestCheckerAcceptsOnlyThePromisedHistories(t *testing.T) {
	newWrite := func(etag string, outcome Outcome) Operation {
		return Operation{IsWrite: true, ETag: etag, Outcome: outcome}
	}
	newSwap := func(expected, etag string, outcome Outcome) Operation {
		return Operation{IsWrite: true, Condition: names.Condition{IfETag: expected}, ETag: etag, Outcome: outcome}
	}
	newRead := func(etag, session string) Operation {
		return Operation{ETag: etag, Outcome: Succeeded, Session: session}
	}
	newUpdate := func(etag string, baseRevision, revision int64, outcome Outcome) Operation {
		return Operation{IsWrite: true, IsUpdate: true, ETag: etag, BaseRevision: baseRevision, Revision: revision, Outcome: outcome}
	}
	for description, example := range map[string]struct {
		operations []Operation
		isValid    bool
	}{
		"stale read after an overwrite":     {[]Operation{newWrite("2", Succeeded), newRead("1", "")}, false},
		"false not-found":                   {[]Operation{newRead("", "a")}, false},
		"deleted name returns":              {[]Operation{newWrite("", Succeeded), newRead("1", "a")}, false},
		"two swaps of one value":            {[]Operation{newSwap("1", "2", Succeeded), newSwap("1", "3", Succeeded)}, false},
		"true condition is refused":         {[]Operation{newSwap("1", "2", PreconditionFailed)}, false},
		"refused write takes effect":        {[]Operation{newSwap("0", "2", PreconditionFailed), newRead("2", "a")}, false},
		"one site returns to the old value": {[]Operation{newWrite("2", Unknown), newRead("2", "a"), newRead("1", "a")}, false},
		"unacknowledged write in one site":  {[]Operation{newWrite("2", Unknown), newRead("2", "a"), newRead("1", "b")}, true},
		"update undoes an overwrite":        {[]Operation{newWrite("2", Succeeded), newUpdate("1", 0, 1, Succeeded)}, false},
		"update undoes a delete":            {[]Operation{newWrite("", Succeeded), newUpdate("1", 0, 1, Unknown), {ETag: "1", Revision: 1, Outcome: Succeeded}}, false},
		"two updates of one revision":       {[]Operation{newUpdate("1", 0, 1, Succeeded), newUpdate("1", 0, 2, Succeeded)}, false},
		"stale read after an update":        {[]Operation{newUpdate("1", 0, 1, Succeeded), newRead("1", "")}, false},
		"update keeps the ETag":             {[]Operation{newUpdate("1", 0, 1, Succeeded), newUpdate("1", 1, 2, Succeeded), newSwap("1", "2", Succeeded)}, true},
		"unacknowledged write is delayed":   {[]Operation{newWrite("2", Unknown), newWrite("3", Succeeded), newRead("2", "a")}, true},
	} {
		operations := append([]Operation{newWrite("1", Succeeded)}, example.operations...)
		for index := range operations {
			operations[index].Start, operations[index].End = time.Duration(2*index), time.Duration(2*index+1)
		}
		assert.Equal(t, example.isValid, CheckOperations(operations) == nil, description)
	}
}
