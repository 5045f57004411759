package table

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/protocol"
)

// findDataDirectories returns that of each range's latest generation. Among equal ones, the first of parentDirectories wins.
func findDataDirectories(parentDirectories []string) map[protocol.RangeID]string {
	paths, generations := map[protocol.RangeID]string{}, map[protocol.RangeID]uint64{}
	for _, parentDirectory := range parentDirectories {
		entries, _ := os.ReadDir(parentDirectory) // a missing directory has no replica
		for _, entry := range entries {
			if key, isReplica := parseReplicaName(entry.Name()); isReplica && (paths[key.id] == "" || key.generation > generations[key.id]) {
				paths[key.id], generations[key.id] = filepath.Join(parentDirectory, entry.Name()), key.generation
			}
		}
	}
	return paths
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
