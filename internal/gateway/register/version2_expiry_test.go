package register

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestRecordsOfVersion2ExpireByWallTimeAfterADowntime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, encoded := vfs.NewMemory(), newTestTable().encodeHeaderLocked()
		time.Sleep(48 * time.Hour)
		for key, lifetime := range []time.Duration{-time.Minute, time.Hour} {
			state := protocol.RegisterState{Accepted: firstBallot, Value: []byte("value")}
			encoded = appendRecord(encoded, entry{key: protocol.RegisterKey{byte(key)}, state: state, expiresUnix: time.Now().Add(lifetime).Unix()})
		}
		require.NoError(t, vfs.WriteFileAtomically(fileSystem, testLogPath, encoded))
		table := newTestTable()
		defer openTestLog(table, fileSystem)()
		for key, expected := range []time.Duration{0, time.Hour} {
			state, err := table.ServeRequest(t.Context(), protocol.RegisterRequest{Key: protocol.RegisterKey{byte(key)}})
			require.NoError(t, err)
			require.Equal(t, expected, state.Lifetime.Round(time.Minute))
			require.Equal(t, expected == 0, len(state.Value) == 0)
		}
	})
}
