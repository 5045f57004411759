package table_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/table"
)

func TestComparisonRepairsRowsThatNoMarkReveals(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		member := f.Members[cluster.SiteB][0]
		editDatabase := func(edit func(*pebble.DB) error) {
			time.Sleep(outboxTrimDelay)
			member.Stop()
			database, err := pebble.Open(filepath.Join(member.DataDirectory, table.DirectoryName, "state"), &pebble.Options{FS: member.Disk})
			require.NoError(t, err)
			require.NoError(t, edit(database))
			require.NoError(t, database.Close())
			member.Start()
			f.AwaitService()
		}
		// name-1 stays, name-3 is deleted, and name-7 is created.
		f.writeNames(7)
		oldValues := map[string][]byte{"name-1": nil, "name-3": nil}
		makeKey := func(name string) []byte { return []byte("robucket\x00" + name) }
		editDatabase(func(database *pebble.DB) error {
			for name := range oldValues {
				value, closer, err := database.Get(makeKey(name))
				require.NoError(t, err)
				oldValues[name] = append([]byte(nil), value...)
				require.NoError(t, closer.Close())
			}
			return nil
		})
		f.writeNames(3)
		editDatabase(func(database *pebble.DB) error {
			for name, value := range oldValues {
				require.NoError(t, database.Set(makeKey(name), value, nil))
			}
			require.NoError(t, database.DeleteRange([]byte("s"), []byte("t"), nil))
			return database.Delete(makeKey("name-7"), nil)
		})
		_, _, err := f.clients[cluster.SiteB].GetObject(t.Context(), f.bucket.Name, "name-7")
		require.ErrorIs(t, err, names.ErrObjectNotFound)

		time.Sleep(12 * time.Minute)
		f.requireNamesAlone(cluster.SiteB)
	})
}
