package main

import (
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/lab/history"
)

// duplicateKeepingKinds can lose a register or a pending discard, or make a retry appear late. The first attempt then stays.
var duplicateKeepingKinds = []string{
	"clock-step", expiryClockStepKind, "lost-disk", "rollback-disk", "clone", "lost-site", "remove-node", "lost-directory", "rollback-members",
	"rollback-directories", isolatedRestartKind, substitutionKind, namesKind, returningDisksKind,
}

// listTokenDuplicates returns, by the ID of an accepted upload with a token, the requests that got another ID for its key.
func listTokenDuplicates(events []history.Event) map[string][]history.Event {
	eventsByKey, duplicates := map[string][]history.Event{}, map[string][]history.Event{}
	for _, event := range events {
		if event.Attempt != "" && event.ID != "" {
			eventsByKey[event.IdempotencyKey] = append(eventsByKey[event.IdempotencyKey], event)
		}
	}
	for _, group := range eventsByKey {
		for _, accepted := range group {
			if accepted.Kind == history.Upload {
				duplicates[accepted.ID] = slices.DeleteFunc(slices.Clone(group), func(other history.Event) bool { return other.ID == accepted.ID })
			}
		}
	}
	return duplicates
}

// mayKeepFirstAttempt reports whether the cluster may keep the ignored first attempt of upload beyond its delete.
func (s *simulation) mayKeepFirstAttempt(upload history.Event, duplicates []history.Event) bool {
	index := slices.IndexFunc(duplicates, func(other history.Event) bool { return other.Kind == history.Ignored })
	if index < 0 {
		return false
	}
	// The token's own delay is unknown, but needs a fault too.
	isLate := upload.End.Sub(upload.Start) > uploadtoken.MaxLag-time.Second || s.hasFaultDuringSettlement(duplicates[index]) && slices.Contains(s.kinds, "pause")
	return isLate || s.faultCount > 0 && slices.ContainsFunc(s.kinds, func(kind string) bool { return slices.Contains(duplicateKeepingKinds, kind) })
}
