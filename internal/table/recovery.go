package table

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/mipic/haystore/internal/consensus"
)

func findDataDirectory(parentDirectory string) (path string, exists bool) {
	path = filepath.Join(parentDirectory, DirectoryName)
	_, err := os.Stat(path)
	return path, !errors.Is(err, fs.ErrNotExist)
}

// ForceRecovery is consensus.ForceRecovery for the table in a stopped directory member's data directory, if it has one.
func ForceRecovery(parentDirectory string) error {
	path, exists := findDataDirectory(parentDirectory)
	if !exists {
		return nil
	}
	if err := consensus.ForceRecovery(path); err != nil {
		return fmt.Errorf("name table: %w", err)
	}
	return nil
}
