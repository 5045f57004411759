package names_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestWitnessKeepsItsHighestVersionAndIgnoresACorruptFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "name-version")
	runWitness := func(receivedVersion uint64) (presentedVersion uint64) {
		witness, request := names.OpenWitness(vfs.OS{}, directory, slog.New(slog.DiscardHandler)), protocol.HeartbeatRequest{}
		witness.FillHeartbeat(&request)
		witness.HandleHeartbeat(request, protocol.HeartbeatResponse{Table: protocol.TableWitness{SharedVersion: receivedVersion}})
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		witness.Run(ctx)
		return request.Table.SharedVersion
	}
	require.Zero(t, runWitness(0))
	require.NoFileExists(t, path)
	require.Zero(t, runWitness(7))
	require.EqualValues(t, 7, runWitness(5))
	require.EqualValues(t, 7, runWitness(0))

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "HSNV0001\x07\x00\x00\x00\x00\x00\x00\x00", string(content[:len(content)-4]))
	for _, corrupt := range [][]byte{nil, content[:10], slices.Concat(content[:15], []byte{1}, content[16:])} {
		require.NoError(t, os.WriteFile(path, corrupt, 0o600))
		require.Zero(t, runWitness(0))
	}
}
