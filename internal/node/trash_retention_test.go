package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config"
)

func TestOnlyTheDefaultTrashRetentionShrinksToFitTheEraseDeadline(t *testing.T) {
	const conflict = "at most half of erase_deadline"
	path := filepath.Join(t.TempDir(), "directory.toml")
	require.NoError(t, os.WriteFile(path, []byte("[directory]\ntrash_retention = \"72h\""), 0o600))
	loadSettings := func(sources config.Sources) (time.Duration, error) {
		settings := DefaultDirectoryConfig()
		sources.Assignments = append(sources.Assignments, "directory.erase_deadline=72h")
		err := config.Load(&settings, sources)
		return settings.Directory.TrashRetention.Get(), err
	}
	retention, err := loadSettings(config.Sources{})
	require.NotContains(t, err.Error(), conflict) // the settings lack addresses and certificates
	require.Equal(t, 36*time.Hour, retention)
	for _, sources := range []config.Sources{
		{File: path}, {Environment: []string{"HAYSTORE_DIRECTORY_TRASH_RETENTION=168h"}}, {Assignments: []string{"directory.trash_retention=37h"}},
	} {
		_, err := loadSettings(sources)
		require.ErrorContains(t, err, conflict)
	}
}
