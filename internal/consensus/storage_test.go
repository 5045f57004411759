package consensus

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// keyMachine stores each command as a key.
type keyMachine struct{}

func (keyMachine) Apply(batch *pebble.Batch, _ uint64, command []byte) (any, error) {
	return nil, batch.Set(command, []byte("value"), nil)
}
func (keyMachine) HandleCommit(uint64)                 {}
func (keyMachine) Restore(pebble.Reader, uint64) error { return nil }

func openTestStorage(t testing.TB, fs vfs.FS) *pebbleStorage {
	s, err := openStorage(fs, "/data", DefaultConfig(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.db.Close()) })
	s.machine = keyMachine{}
	return s
}

func newEntry(term, index uint64, command string) *raftpb.Entry {
	return &raftpb.Entry{Term: &term, Index: &index, Data: []byte(command)}
}

// newStorageWithKeys returns a member that has committed and applied one command per key in term 2.
func newStorageWithKeys(t testing.TB, fs vfs.FS, keys ...string) *pebbleStorage {
	s := openTestStorage(t, fs)
	id, applied, err := planBootstrap("a", []Member{{Name: "a", Address: "host:1"}})
	require.NoError(t, err)
	require.NoError(t, s.initialize("a", id, applied))
	var entries []*raftpb.Entry
	for _, key := range keys {
		applied.Entry = entryID{Term: 2, Index: applied.Entry.Index + 1}
		entries = append(entries, newEntry(2, applied.Entry.Index, key))
	}
	require.NoError(t, s.saveLog(hardState{Term: 2, Vote: id, Commit: applied.Entry.Index}, entries, true))
	_, err = s.applyCommands(entries, applied, true)
	require.NoError(t, err)
	return s
}

func encodeState(t testing.TB, s *pebbleStorage) []byte {
	iterator, err := s.openApplicationState()
	require.NoError(t, err)
	var stream bytes.Buffer
	require.NoError(t, errors.Join(encodeSnapshot(&stream, iterator), iterator.Close()))
	return stream.Bytes()
}

func TestStoredFormatIsPinned(t *testing.T) {
	s := newStorageWithKeys(t, vfs.NewMem(), "key")
	require.NoError(t, s.saveIdentity(1, epochVector{1: {Epoch: 2, Nonce: 3}}))
	iterator, err := s.db.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	var dump string
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := cbor.Diagnose(iterator.Value())
		if err != nil {
			value = hex.EncodeToString(iterator.Value())
		}
		dump += fmt.Sprintf("\n%q %s", iterator.Key(), value)
	}
	require.Equal(t, `
"\x00applied" {"Entry": {"Term": 2, "Index": 2}, "Membership": {"Version": 1, "Group": {"Origin": 15287227144955461354, "Nonce": 0}, "Members": [{"ID": 1, "Name": "a", "Address": "host:1", "Voter": true}], "RemovedIDs": null}}
"\x00hardstate" {"Term": 2, "Vote": 1, "Commit": 2}
"\x00identity" {"Owner": "", "Name": "a", "ID": 1, "Stamps": {1: {"Epoch": 2, "Nonce": 3}}}
"\x00log/\x00\x00\x00\x00\x00\x00\x00\x02" 1002180222036b6579
"\x00truncated" {"Term": 1, "Index": 1}
"\x00version" 1
"key" 76616c7565`, dump)
	require.Equal(t, "03000000050000006b657976616c7565274516c1"+"0000000000000000a04bb204", hex.EncodeToString(encodeState(t, s)))
}

func TestUnknownVersionIsRefused(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, newStorageWithKeys(t, fs).db.Set([]byte(keyVersion), encodeRecord(storageVersion+1), pebble.Sync))
	_, err := openStorage(fs.CrashClone(vfs.CrashCloneCfg{}), "/data", DefaultConfig(), slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "storage version is 2, expected 1")
}

func TestLogSurvivesOverwriteTruncationAndPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := newStorageWithKeys(t, fs, "a", "b")
	hard := hardState{Term: 3, Commit: 3}
	require.NoError(t, s.saveLog(hard, []*raftpb.Entry{newEntry(2, 4, "c"), newEntry(2, 5, "d"), newEntry(2, 6, "e")}, true))
	require.NoError(t, s.truncateLog(entryID{Term: 2, Index: 2}))
	require.NoError(t, s.saveLog(hard, []*raftpb.Entry{newEntry(3, 5, "f")}, true))

	recovered := openTestStorage(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	state, err := recovered.loadState()
	require.NoError(t, err)
	require.Equal(t, hard, state.hard)
	var ids []entryID
	for _, entry := range state.entries {
		ids = append(ids, getEntryID(entry))
	}
	require.Equal(t, []entryID{{2, 3}, {2, 4}, {3, 5}}, ids)

	require.NoError(t, recovered.db.Delete(encodeLogKey(4), nil))
	_, err = recovered.loadState()
	require.ErrorContains(t, err, "entry has index 5, expected 4")
}

func TestSnapshotInstallIsAtomicAtEveryWrite(t *testing.T) {
	var oldKeys, newKeys []string
	for index := range 40 {
		oldKeys, newKeys = append(oldKeys, fmt.Sprint("key", 2*index)), append(newKeys, fmt.Sprint("key", 3*index))
	}
	for _, keys := range [][]string{newKeys, nil} {
		newState := encodeState(t, newStorageWithKeys(t, vfs.NewMem(), keys...))
		memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
		var mutex sync.Mutex
		var crashes []*vfs.MemFS
		isRecording := false
		s := newStorageWithKeys(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if isRecording && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
			}
			return nil
		})), append(oldKeys, "\x01", "\xfe\xff")...)
		oldState := encodeState(t, s)
		setRecording := func(isOn bool) {
			mutex.Lock()
			defer mutex.Unlock()
			isRecording = isOn
		}

		setRecording(true)
		var err error
		s.staged, err = s.stageSnapshot(bytes.NewReader(newState), 200)
		require.NoError(t, err)
		require.Equal(t, keys != nil, len(s.staged) > 1)
		installed := entryID{Term: 3, Index: 100}
		require.NoError(t, s.viewState(func(earlier pebble.Reader) error {
			require.NoError(t, s.installSnapshot(hardState{Term: 3, Commit: 100}, appliedState{Entry: installed}))
			_, closer, err := earlier.Get([]byte("key2"))
			require.NoError(t, err, "a view must keep the state that it began with")
			return closer.Close()
		}))
		setRecording(false)

		crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{}))
		for position, crash := range crashes {
			t.Run(fmt.Sprint(len(keys), " keys, write ", position), func(t *testing.T) {
				recovered := openTestStorage(t, crash)
				state, err := recovered.loadState()
				require.NoError(t, err)
				require.EqualValues(t, 1, state.id)
				if state.applied.Entry == installed || position == len(crashes)-1 {
					require.Equal(t, newState, encodeState(t, recovered))
					require.Empty(t, state.entries)
				} else {
					require.Equal(t, oldState, encodeState(t, recovered))
					require.Len(t, state.entries, len(oldKeys)+2)
				}
				_, err = crash.Stat(recovered.stagingDirectory)
				require.Error(t, err, "staged tables must be removed")
			})
		}
	}
}

func TestDamagedSnapshotStreamIsRejected(t *testing.T) {
	s := newStorageWithKeys(t, vfs.NewMem(), "a", "b", "c")
	stream := encodeState(t, s)
	recordBytes := recordHeaderBytes + len("avalue") + 4
	damaged := [][]byte{append(bytes.Clone(stream[:recordBytes]), stream[2*recordBytes:]...)}
	for offset := range stream {
		flipped := bytes.Clone(stream)
		flipped[offset] ^= 1
		damaged = append(damaged, flipped, stream[:offset])
	}
	for _, source := range damaged {
		_, err := s.stageSnapshot(bytes.NewReader(source), stagedTableBytes)
		require.Error(t, err, "%x", source)
	}
}

func FuzzSnapshotDecoder(f *testing.F) {
	f.Add(encodeState(f, newStorageWithKeys(f, vfs.NewMem(), "a", "bc")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		decoder := newSnapshotDecoder(bytes.NewReader(stream))
		for key, _, err := decoder.readRecord(); err == nil; key, _, err = decoder.readRecord() {
			require.True(t, isApplicationKey(key))
		}
	})
}

func FuzzEnvelope(f *testing.F) {
	s := newSimulation(1, 3)
	for range 5 {
		for _, sent := range s.packets {
			f.Add(encodeRecord(sent.envelope))
		}
		s.runTicks(1)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded envelope
		if cbor.Unmarshal(encoded, &decoded) != nil {
			return
		}
		// The recipient is recovering, since Raft itself trusts the messages of authenticated members.
		recipient := newSimulation(1, 3).processes[0]
		recipient.handleError(recipient.core.receiveEnvelope(&decoded))
		require.NoError(t, recipient.simulation.violation)
	})
}
