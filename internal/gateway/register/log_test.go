package register

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func newTestTable() *Table { return NewTable(1<<20, time.Now(), nil) }

func acceptValue(table *Table, key byte, ballot uint64, value string) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	_, _ = table.applyRequestLocked(protocol.RegisterRequest{Key: protocol.RegisterKey{key}, Ballot: ballot, Value: []byte(value), Lifetime: time.Hour})
}

func loadValue(table *Table, fileSystem vfs.FS, key byte) string {
	defer openTestLog(table, fileSystem)()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return string(table.getEntryLocked(protocol.RegisterKey{key}).state.Value)
}

func encodeVersion2Record(key byte, value string) []byte {
	return appendRecord(nil, entry{key: protocol.RegisterKey{key}, state: protocol.RegisterState{Accepted: 1, Value: []byte(value)}, expiresUnix: 1 << 33})
}

func TestValueSurvivesAPowerLossOfAllHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.syncDelay.Store(int64(time.Second))
		s.requireValues(t, 2, "first", "first")
		s.cutPower(s.listNames()...)
		s.requireValues(t, 2, "second", "first")
	})
}

func TestPromiseSurvivesAPowerLossAndTheHolderVotesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		earlier, later := s.openRegister(0), s.openRegister(0)
		later.highestBallot = 1 << 40
		for _, r := range []*Register{earlier, later} {
			_, err := r.PrepareUpdate(t.Context())
			require.NoError(t, err)
		}
		s.cutPower(s.listNames()...)
		require.True(t, s.nodes["0"].table.Load().IsReady())
		for index, r := range []*Register{earlier, later} {
			chosen, err := setOnce(t.Context(), r, fmt.Sprint(index))
			require.NoError(t, err)
			require.Equal(t, "0", chosen)
		}
	})
}

// The proposer of an overruled value deletes the object that it names, so no later change may trust that value.
func TestOverruledValueDoesNotReturnAfterAPowerLoss(t *testing.T) {
	for _, isSyncFailing := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, 0)
			for name, value := range map[string]string{"0": "loser", "1": "loser", "2": "winner"} {
				request := protocol.RegisterRequest{Key: s.openRegister(0).Key, Ballot: firstBallot, Value: []byte(value), Lifetime: time.Hour}
				if value == "winner" {
					request.Ballot++
				}
				_, err := s.nodes[name].table.Load().ServeRequest(t.Context(), request)
				require.NoError(t, err)
				s.nodes[name].isSyncFailing.Store(isSyncFailing && value == "loser")
			}
			chosen, err := setOnce(t.Context(), s.openRegister(0), "loser")
			if isSyncFailing {
				require.ErrorIs(t, err, ErrNoQuorum, "a holder whose sync failed has not voted")
				s.nodes["0"].isSyncFailing.Store(false)
				s.nodes["1"].isSyncFailing.Store(false)
				time.Sleep(2 * writeRetryDelay)
				chosen, _ = setOnce(t.Context(), s.openRegister(0), "loser")
			}
			require.Equal(t, "winner", chosen)
			s.cutPower("0", "1")
			s.nodes["2"].isSilent.Store(true)
			s.requireValues(t, 1, "repeat", "winner")
		})
	}
}

func TestHolderAbstainsWhileItsDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTestTable()
		defer openTestLog(table, vfs.WithHook(vfs.NewMemory(), func(vfs.Operation) error { time.Sleep(time.Minute); return nil }))()
		_, err := table.ServeRequest(t.Context(), protocol.RegisterRequest{Ballot: 2, Value: []byte("value"), Lifetime: time.Hour})
		require.ErrorIs(t, err, errLogFailing)
		require.True(t, table.GetReport().IsFailing)
	})
}

func TestLogIsBoundedAndHoldsAllThatTheTableDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, table := vfs.NewMemory(), newTestTable()
		closeLog := openTestLog(table, fileSystem)
		acceptValue(table, 0, firstBallot, "first")
		for ballot := range uint64(1000) {
			acceptValue(table, 1, ballot, string(make([]byte, 10<<10)))
			synctest.Wait()
		}
		closeLog()
		fileBytes, err := fileSystem.GetSize(testLogPath)
		require.NoError(t, err)
		require.Less(t, int(fileBytes), 2*minSnapshotBytes)
		require.Equal(t, "first", loadValue(newTestTable(), fileSystem, 0))
	})
}

func TestWrongClockAtAStartExpiresNothing(t *testing.T) {
	fileSystem, table := vfs.NewMemory(), newTestTable()
	closeLog := openTestLog(table, fileSystem)
	acceptValue(table, 0, firstBallot, "first")
	closeLog()
	require.Equal(t, "first", loadValue(NewTable(1<<20, time.Now().AddDate(1, 0, 0), nil), fileSystem, 0))
}

func TestOnlyDamageBeforeTheLastWriteChangesTheLogID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, table := vfs.NewMemory(), newTestTable()
		defer openTestLog(table, fileSystem)()
		for key, value := range []string{"damaged", "torn"} {
			acceptValue(table, byte(key), firstBallot, value)
			synctest.Wait()
		}
		for value, isKept := range map[string]bool{"damaged": false, "torn": true} {
			encoded, err := vfs.ReadFile(fileSystem, testLogPath)
			require.NoError(t, err)
			encoded[bytes.Index(encoded, []byte(value))]++
			changed, restarted := vfs.NewMemory(), newTestTable()
			require.NoError(t, vfs.WriteFileAtomically(changed, testLogPath, encoded))
			openTestLog(restarted, changed)()
			require.Equal(t, isKept, restarted.logID == table.logID, value)
		}
	})
}

func TestLogOfVersion2IsLoadedAndSurvivesItsSnapshot(t *testing.T) {
	fileSystem := vfs.NewMemory()
	require.NoError(t, vfs.WriteFileAtomically(fileSystem, testLogPath+previousFileSuffix, encodeVersion2Record(1, "older")))
	require.NoError(t, vfs.WriteFileAtomically(fileSystem, testLogPath, encodeVersion2Record(2, "newer")))
	require.Equal(t, "newer", loadValue(newTestTable(), fileSystem, 2))
	require.Equal(t, "older", loadValue(newTestTable(), fileSystem, 1))
	require.Equal(t, "newer", loadValue(newTestTable(), fileSystem, 2))
}

func TestRecordAfterATornOneOverridesNothing(t *testing.T) {
	fileSystem, table, encoded := vfs.NewMemory(), newTestTable(), append(encodeVersion2Record(0, "bad"), encodeVersion2Record(0, "old")...)
	encoded[0]++
	require.NoError(t, vfs.WriteFileAtomically(fileSystem, testLogPath, encoded))
	closeLog := openTestLog(table, fileSystem)
	acceptValue(table, 0, 2, "new")
	closeLog()
	require.Equal(t, "new", loadValue(newTestTable(), fileSystem, 0))
}

func FuzzLogRecordsRoundTrip(f *testing.F) {
	pinned := appendRecord(nil, entry{key: protocol.RegisterKey{1}, state: protocol.RegisterState{Accepted: 2, Value: []byte{4}}, expiresUnix: 3})
	require.Equal(f, "01000000000000000000000000000000020000000000000003000000000000000100000004365746a5", hex.EncodeToString(pinned))
	for length := range len(pinned) + 1 {
		f.Add(pinned[:length])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var encodedAgain []byte
		validBytes := parseRecords(encoded, func(parsed entry) { encodedAgain = appendRecord(encodedAgain, parsed) })
		require.Equal(t, string(encoded[:validBytes]), string(encodedAgain))
	})
}
