package register

import (
	"context"
	"encoding/hex"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const testLogPath = "/registers"

func openTestLog(table *Table, fileSystem vfs.FS) (closeLog func()) {
	return table.OpenLog(fileSystem, testLogPath, slog.New(slog.DiscardHandler))
}

func acceptValue(table *Table, key byte, ballot uint64, value string) {
	table.applyRequest(protocol.RegisterRequest{Key: protocol.RegisterKey{key}, Ballot: ballot, Value: []byte(value), Lifetime: time.Hour})
}

func loadValue(fileSystem vfs.FS, key byte) string {
	table := newTestTable()
	defer openTestLog(table, fileSystem)()
	return string(table.applyRequest(protocol.RegisterRequest{Key: protocol.RegisterKey{key}}).Value)
}

func TestValueSurvivesAPowerLossOfAllHolders(t *testing.T) {
	for _, test := range []struct {
		isDurable bool
		delay     time.Duration
		expected  string
	}{{true, 0, "first"}, {false, 2 * flushDelay, "first"}, {false, 0, "second"}} {
		synctest.Test(t, func(t *testing.T) {
			s, r := newSite(0)
			r.IsDurable = test.isDurable
			fileSystems := map[string]*vfs.Memory{}
			for address, table := range s.tables {
				fileSystems[address] = vfs.NewMemory()
				defer openTestLog(table, vfs.WithHook(fileSystems[address], func(vfs.Operation) error { time.Sleep(5 * time.Millisecond); return nil }))()
			}
			for r.Key[0] = range 2 { // creates the file, and then appends
				_, err := setOnce(t.Context(), r, "first")
				require.NoError(t, err)
			}
			time.Sleep(test.delay)
			for address, fileSystem := range fileSystems {
				s.tables[address] = newTestTable()
				defer openTestLog(s.tables[address], fileSystem.CloneAfterPowerLoss(0, 0))()
			}
			time.Sleep(operationTimeout)
			chosen, err := setOnce(t.Context(), r, "second")
			require.NoError(t, err)
			require.Equal(t, test.expected, chosen, "%+v", test)
		})
	}
}

// The proposer of an overruled value deletes the object that it names, so no later change may trust that value.
func TestOverruledValueDoesNotReturnAfterAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := newSite(0)
		fileSystems := map[string]*vfs.Memory{}
		for address, table := range s.tables {
			fileSystems[address] = vfs.NewMemory()
			defer openTestLog(table, fileSystems[address])()
		}
		time.Sleep(operationTimeout)
		acceptValue(s.tables[r.Holders[2].Address], 0, firstBallot, "winner")
		loser := r
		loser.Call = func(ctx context.Context, holder cluster.Endpoint, request protocol.RegisterRequest) (protocol.RegisterState, error) {
			if request.Ballot == firstBallot {
				request.IsDurable = true // as if the log's periodic sync were due
			} else if holder == r.Holders[0] {
				return protocol.RegisterState{}, context.DeadlineExceeded
			}
			return s.tables[holder.Address].ServeRequest(ctx, request)
		}
		chosen, err := setOnce(t.Context(), loser, "loser")
		require.NoError(t, err)
		require.Equal(t, "winner", chosen)

		for address, fileSystem := range fileSystems {
			s.tables[address] = newTestTable()
			defer openTestLog(s.tables[address], fileSystem.CloneAfterPowerLoss(0, 0))()
		}
		time.Sleep(operationTimeout)
		chosen, err = setOnce(t.Context(), r, "repeat")
		require.NoError(t, err)
		require.Equal(t, "winner", chosen)
	})
}

func TestHoldersVoteFromMemoryWhileTheirDisksFailOrHang(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s, r := newSite(0)
			r.IsDurable = true
			for _, table := range s.tables {
				defer openTestLog(table, vfs.WithHook(vfs.NewMemory(), func(vfs.Operation) error { time.Sleep(delay); return syscall.EIO }))()
			}
			for _, own := range []string{"first", "second"} {
				chosen, err := setOnce(t.Context(), r, own)
				require.NoError(t, err)
				require.Equal(t, "first", chosen)
			}
		})
	}
}

func TestLogIsBoundedAndHoldsAllThatTheTableDoes(t *testing.T) {
	const capacity = 10 * (entryOverhead + 1)
	fileSystem := vfs.NewMemory()
	for key := range byte(200) {
		table := NewTable(capacity, time.Now(), nil)
		closeLog := openTestLog(table, fileSystem)
		acceptValue(table, key, firstBallot, "v")
		closeLog()
		require.Equal(t, min(int(key)+1, 10), table.entries.Len())
	}
	require.Empty(t, loadValue(fileSystem, 100))
	require.Equal(t, "v", loadValue(fileSystem, 190))
}

func TestRecordAfterATornOneOverridesNothing(t *testing.T) {
	newEntry := func(value string) entry {
		return entry{state: protocol.RegisterState{Accepted: 1, Value: []byte(value)}, expiresUnix: 1 << 40}
	}
	fileSystem, table, encoded := vfs.NewMemory(), newTestTable(), appendRecord(appendRecord(nil, newEntry("bad")), newEntry("old"))
	encoded[0]++
	require.NoError(t, vfs.WriteFileAtomically(fileSystem, testLogPath, encoded))
	closeLog := openTestLog(table, fileSystem)
	acceptValue(table, 0, 2, "new")
	closeLog()
	require.Equal(t, "new", loadValue(fileSystem, 0))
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
