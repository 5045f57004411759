package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/transport/identity"
)

func TestOmittedCommandsAreCountedAndACorruptTableFailsTheBackup(t *testing.T) {
	path := t.TempDir()
	database, err := pebble.Open(path, &pebble.Options{EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}})
	require.NoError(t, err)
	defer database.Close()
	command, err := state.EncodeCommand(state.Initialize{}, time.Now())
	require.NoError(t, err)
	batch := database.NewIndexedBatch()
	_, omittedCount, err := applyCommands(consensus.StoppedMember{State: batch}, [][]byte{command, []byte("malformed"), command})
	require.NoError(t, err)
	require.Equal(t, 2, omittedCount)

	require.NoError(t, batch.Commit(pebble.NoSync))
	require.NoError(t, database.Flush())
	tables, err := filepath.Glob(filepath.Join(path, "*.sst"))
	require.NoError(t, err)
	table, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	table[10] ^= 1
	require.NoError(t, os.WriteFile(tables[0], table, 0o600))
	_, _, err = applyCommands(consensus.StoppedMember{State: database.NewIndexedBatch()}, [][]byte{command})
	require.ErrorContains(t, err, "checksum mismatch")
}

func TestDiskOfAFencedOrRolledBackMemberGivesAnIncompleteBackup(t *testing.T) {
	owner, imported := identity.Identity{Site: cluster.SiteB}, metadata.ScanPosition{Complete: true}
	require.Empty(t, listStateOmissions(state.Meta{Imported: imported, Origin: 1, Deployments: metadata.Deployments{{Site: cluster.SiteA, Generation: 1}}}, owner, false))
	for _, meta := range []state.Meta{{Origin: 1}, {Imported: imported, IsReplaced: true}, {Imported: imported, Deployments: metadata.Deployments{{Site: cluster.SiteB, Generation: 1}}}} {
		require.NotEmpty(t, listStateOmissions(meta, owner, false), "%+v", meta)
	}
}

func TestDiskOfANewDirectoryWithLostKeysGivesAnIncompleteBackup(t *testing.T) {
	listOmissions := func(earlierKeys state.EarlierKeys, hasBootstrapFile bool, lostKeys ...cluster.Incarnation) []string {
		meta := state.Meta{Imported: metadata.ScanPosition{Complete: true}, EarlierKeys: earlierKeys, LostKeys: lostKeys}
		return listStateOmissions(meta, identity.Identity{}, hasBootstrapFile)
	}
	require.Equal(t, []string{lostKeysOmission}, listOmissions(state.EarlierKeysPossible, false, 1))
	require.Equal(t, []string{lostKeysOmission}, listOmissions(state.EarlierKeysUnrecorded, true, 1))
	require.Empty(t, listOmissions(state.EarlierKeysPossible, true), "no store has reported a lost key")
	require.Empty(t, listOmissions(state.EarlierKeysAbsent, true, 1), "after confirm-new-cluster")
}
