// Package namehistory runs overwrites, conditional writes, updates, deletes and reads of names, and checks their history.
package namehistory

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/mipic/haystore/internal/gateway/names"
)

// Outcome is what the client has learned of an operation.
type Outcome string

// A write with an Unknown outcome may take effect at any later time.
const (
	Unknown            Outcome = "unknown"
	Succeeded          Outcome = "ok"
	PreconditionFailed Outcome = "precondition-failed"
	NotFound           Outcome = "not-found"
)

// Operation is a read or a write of one name.
type Operation struct {
	IsWrite   bool
	Condition names.Condition
	// ETag is what was written or read. It is unique to one write, and empty for a delete or an absent name.
	ETag string
	// Revision is what was written or read besides the content. It is unique to one update, and otherwise zero.
	Revision int64
	// IsUpdate marks a write of only the row, which had ETag and BaseRevision when it was read.
	IsUpdate     bool
	BaseRevision int64
	Outcome      Outcome
	// Start and End count from any common origin.
	Start, End time.Duration
	// Session groups the reads that must be linearizable together. A read with none is checked against the writes alone.
	Session string
}

// predictOutcome returns the outcome of a write to a name that has etag.
func predictOutcome(condition names.Condition, etag string) Outcome {
	switch {
	case etag == "" && (condition.IfPresent || condition.IfETag != ""):
		return NotFound
	case etag != "" && condition.IfAbsent, condition.IfETag != "" && condition.IfETag != etag:
		return PreconditionFailed
	}
	return Succeeded
}

// nameState is zero for an absent name.
type nameState struct {
	etag     string
	revision int64
}

var registerModel = porcupine.Model{
	Init: func() any { return nameState{} },
	Step: func(state, input, _ any) (bool, any) {
		current, operation := state.(nameState), input.(Operation)
		next, expected := nameState{operation.ETag, operation.Revision}, predictOutcome(operation.Condition, current.etag)
		switch {
		case !operation.IsWrite:
			return next == current, current
		case !operation.IsUpdate:
		case current.etag == "":
			expected = NotFound
		// The reversion of an abandoned write gives an unchanged row a new version, so any update may fail.
		case current != nameState{operation.ETag, operation.BaseRevision}, operation.Outcome == PreconditionFailed:
			expected = PreconditionFailed
		}
		if expected != Succeeded {
			next = current
		}
		return operation.Outcome == expected || operation.Outcome == Unknown, next
	},
}

// CheckOperations returns an error unless the writes of one name are linearizable together with the reads of each session.
func CheckOperations(operations []Operation) error {
	var writes []porcupine.Operation
	readsBySession := map[string][]porcupine.Operation{"no read": nil}
	for index, operation := range operations {
		converted := porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)}
		if operation.Outcome == Unknown {
			converted.Return = math.MaxInt64
		}
		switch {
		case operation.IsWrite:
			writes = append(writes, converted)
		case operation.Outcome == Unknown:
		case operation.Session == "":
			readsBySession[fmt.Sprint("read ", index)] = []porcupine.Operation{converted}
		default:
			readsBySession[operation.Session] = append(readsBySession[operation.Session], converted)
		}
	}
	for _, session := range slices.Sorted(maps.Keys(readsBySession)) {
		if !porcupine.CheckOperations(registerModel, slices.Concat(writes, readsBySession[session])) {
			var history strings.Builder
			for index, operation := range operations {
				fmt.Fprintf(&history, "\n%d: %+v", index, operation)
			}
			return fmt.Errorf("the writes are not linearizable with %q:%s", session, &history)
		}
	}
	return nil
}
