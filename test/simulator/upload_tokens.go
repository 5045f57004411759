package main

import (
	"slices"

	"github.com/mipic/haystore/internal/lab/history"
)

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

// mayKeepFirstAttempt reports whether a fault may have kept upload from adopting its ignored first attempt.
func (s *simulation) mayKeepFirstAttempt(upload history.Event, duplicates []history.Event) bool {
	index := slices.IndexFunc(duplicates, func(other history.Event) bool { return other.Kind == history.Ignored })
	return index >= 0 && slices.ContainsFunc(s.endedFaults, func(f *fault) bool {
		return f.startedAt.Before(upload.End) && f.endedAt.Add(settlingTime).After(duplicates[index].Start)
	})
}
