package table

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/mipic/haystore/internal/consensus"
)

// findDataDirectory returns that of the first range's latest generation.
func findDataDirectory(parentDirectory string) (path string, exists bool) {
	entries, _ := os.ReadDir(parentDirectory) // a missing directory has no replica
	var latest replicaKey
	for _, entry := range entries {
		if key, isReplica := parseReplicaName(entry.Name()); isReplica && key.id == 0 && key.generation >= latest.generation {
			latest, exists = key, true
		}
	}
	return filepath.Join(parentDirectory, latest.formatName()), exists
}

// ForceRecovery is consensus.ForceRecovery for each replica in a stopped directory member's data directory.
func ForceRecovery(parentDirectory string) error {
	entries, err := os.ReadDir(parentDirectory)
	for _, entry := range entries {
		if _, isReplica := parseReplicaName(entry.Name()); isReplica {
			err = errors.Join(err, consensus.ForceRecovery(filepath.Join(parentDirectory, entry.Name())))
		}
	}
	if err != nil {
		return fmt.Errorf("name table: %w", err)
	}
	return nil
}
