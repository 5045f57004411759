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
		closeLog := openTestLog(table, fileSystem)
		acceptValue(table, 2, firstBallot, "value")
		closeLog()

		encoded, err := vfs.ReadFile(fileSystem, testLogPath)
		require.NoError(t, err)
		expiries, expected := map[byte]int64{}, time.Now().Add(time.Hour).Unix()
		parseRecords(encoded, func(record entry) {
			if record.expiresUnix != 0 {
				expiries[record.key[0]] = record.expiresUnix
			}
		})
		require.Equal(t, map[byte]int64{1: expected, 2: expected}, expiries)
	})
}
