package metadata

import "github.com/mipic/haystore/internal/cluster"

// SkippedStore is a store that a restore did not read, and that may hold volumes which the directories lack.
type SkippedStore struct {
	Site cluster.Site `json:"Site"`
	Name string       `json:"Name"`
	// IsSettled is set for good once the store has reported all its disks, or has been removed.
	IsSettled bool `json:"IsSettled,omitempty"`
}

func (s SkippedStore) String() string { return s.Site.String() + "=" + s.Name }
