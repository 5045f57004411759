package consensus_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/consensus"
)

func TestPreloaderNeedsABootstrappedDirectoryAndReleasesIt(t *testing.T) {
	dataDirectory := t.TempDir()
	_, err := consensus.OpenPreloader(dataDirectory)
	require.ErrorContains(t, err, "not bootstrapped")
	require.NoError(t, consensus.Bootstrap(nil, dataDirectory, soleMember.Name, []consensus.Member{soleMember}))

	preloader, err := consensus.OpenPreloader(dataDirectory)
	require.NoError(t, err)
	path, err := preloader.WriteTable("table", func(set func(key, value []byte) error) error { return set([]byte("key"), nil) })
	require.NoError(t, err)
	require.NoError(t, preloader.IngestTables([]string{path}))
	require.NoError(t, preloader.Close())

	require.NoError(t, startSoleMember(t, dataDirectory).View(func(reader pebble.Reader) error {
		_, closer, err := reader.Get([]byte("key"))
		require.NoError(t, err)
		return closer.Close()
	}))
}
