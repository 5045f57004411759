package state_test

import (
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
)

func getTombstones(t testing.TB, machine *statetest.Machine, volume cluster.VolumeID, afterVersion uint64) *roaring.Bitmap {
	tombstones, err := machine.GetTombstones(volume, afterVersion)
	require.NoError(t, err)
	return tombstones
}

func TestFoldsKeepEveryCursorRight(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	random := rand.New(rand.NewPCG(1, 1))
	var sequences []uint32
	var versions []uint64
	for range 2000 {
		before := machine.MustGetMeta().Version
		sequence := random.Uint32N(200_000)
		machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: 5, Sequence: cluster.Sequence(sequence)}, {Volume: 6}}))
		require.Equal(t, []uint32{sequence}, getTombstones(t, machine, 5, before).ToArray(), "a current subscriber gets only the news")
		sequences, versions = append(sequences, sequence), append(versions, before)
	}
	for index := 0; index < len(versions); index += 37 {
		require.True(t, roaring.AndNot(roaring.BitmapOf(sequences[index:]...), getTombstones(t, machine, 5, versions[index])).IsEmpty())
	}
	require.True(t, roaring.BitmapOf(sequences...).Equals(getTombstones(t, machine, 5, 0)))
	require.True(t, getTombstones(t, machine, 4, 0).IsEmpty())
	entries, _, err := machine.ReadScanPage(metadata.ScanPosition{InTombstones: true}, 1<<30)
	require.NoError(t, err)
	require.Less(t, len(entries.Tombstones), 500, "4,000 entries were not folded")
}

func TestNothingIsDecidedBeforeTheImport(t *testing.T) {
	machine := statetest.NewMachine(t, cluster.SiteA, 1)
	for _, command := range []state.Command{state.CreateVolume{}, state.DeleteNeedles{}, state.ReportShards{}, newSeal(1, 1)} {
		require.ErrorIs(t, machine.Apply(command).Rejection, state.ErrNotImported)
	}
}

// Failure kinds 1 and 21.
func TestRebuiltDirectoryImportsEverythingAndReissuesNoID(t *testing.T) {
	f := newFixture(t)
	var ids []cluster.VolumeID
	for index := range 20 {
		ids = append(ids, f.createVolume())
		f.siteA.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: ids[index], Sequence: cluster.Sequence(index)}}))
	}
	f.siteA.MustApply(newSeal(ids[0], 3))
	f.siteA.SendOutbox(f.siteB)

	replaced, rebuilt := f.siteA, statetest.NewMachine(t, cluster.SiteA, 3)
	f.siteB.MustApply(state.ImportSyncRecords{Sender: rebuilt.MustGetMeta().GetIdentity()})
	requireConflict(t, f.siteB.Apply(state.ImportSyncRecords{Sender: replaced.MustGetMeta().GetIdentity()}))
	requireConflict(t, f.siteB.Apply(state.TrimOutbox{Peer: replaced.MustGetMeta().Incarnation}))
	// Deletes during the scan force folds both ahead of and behind its position.
	for sequence := cluster.Sequence(100); !f.siteB.SendScanPage(rebuilt, 1); sequence++ {
		for _, id := range ids {
			f.siteB.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: id, Sequence: sequence}}))
		}
	}
	for index, id := range ids {
		require.True(t, getTombstones(t, rebuilt, id, 0).ContainsInt(index))
		require.Equal(t, f.siteB.MustGetVolume(id).VolumeSyncRecord, rebuilt.MustGetVolume(id).VolumeSyncRecord)
		require.Empty(t, rebuilt.MustGetVolume(id).Shards)
	}
	f.siteB.SendOutbox(rebuilt)
	require.True(t, getTombstones(t, f.siteB, ids[0], 0).Equals(getTombstones(t, rebuilt, ids[0], 0)))
	require.Len(t, rebuilt.MustGetMeta().Keys, 3)
	require.NotContains(t, ids, rebuilt.MustApply(state.CreateVolume{}).Volume)
}

func TestScanPageForAnotherDirectoryOrPositionIsIgnored(t *testing.T) {
	sender, receiver := statetest.NewMachine(t, cluster.SiteA, 1), statetest.NewMachine(t, cluster.SiteB, 2)
	complete := metadata.ScanPosition{Complete: true}
	for _, page := range []metadata.ScanPage{
		{Receiver: 1, End: complete},
		{Receiver: receiver.MustGetMeta().Incarnation, Start: metadata.ScanPosition{InTombstones: true}, End: complete},
	} {
		receiver.MustApply(state.ImportSyncRecords{Sender: sender.MustGetMeta().GetIdentity(), Page: &page})
		require.False(t, receiver.MustGetMeta().IsImported())
	}
}

func TestFingerprintCollisionIsRefused(t *testing.T) {
	seen := map[cluster.Incarnation]cluster.Key{}
	key := cluster.Key{Site: cluster.SiteB}
	for counter := 0; ; counter++ {
		key.Secret = [32]byte{byte(counter), byte(counter >> 8), byte(counter >> 16)}
		if _, exists := seen[key.GetIncarnation()]; exists {
			break
		}
		seen[key.GetIncarnation()] = key
	}
	machine := statetest.NewMachine(t, cluster.SiteA, 1)
	machine.MustApply(state.ImportSyncRecords{Sender: metadata.PeerIdentity{Incarnation: key.GetIncarnation(), Keys: []cluster.Key{seen[key.GetIncarnation()]}}})
	result := machine.Apply(state.ImportSyncRecords{Sender: metadata.PeerIdentity{Incarnation: key.GetIncarnation(), Keys: []cluster.Key{key}}})
	require.ErrorContains(t, result.Rejection, "fingerprint")
}

func TestOutboxNeverSplitsARecord(t *testing.T) {
	machine, _ := statetest.NewPair(t)
	machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: 1}, {Volume: 2}, {Volume: 3}}))
	machine.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{{Volume: 4}}))
	syncRecords, end, err := machine.ReadOutbox(0, 1)
	require.NoError(t, err)
	require.Len(t, syncRecords.Tombstones, 3)
	require.EqualValues(t, 1, end)
}

// Failure kind 21, for a directory that is restored from a backup as a whole.
func TestReissuedVolumeIDIsRefused(t *testing.T) {
	f := newFixture(t)
	id := f.createVolume()
	f.siteA.MustApply(newSeal(id, 100))
	f.siteA.SendOutbox(f.siteB)

	rolledBack, _ := statetest.NewPair(t)
	require.Equal(t, id, rolledBack.MustApply(state.CreateVolume{Volume: cluster.Volume{Salt: 8}}).Volume)
	rolledBack.MustApply(newSeal(id, 0))
	syncRecords, _, err := rolledBack.ReadOutbox(0, 1<<20)
	require.NoError(t, err)
	result := f.siteB.Apply(state.ImportSyncRecords{Sender: rolledBack.MustGetMeta().GetIdentity(), SyncRecords: syncRecords})
	require.EqualValues(t, 100, f.siteB.MustGetVolume(id).FinalLength)
	requireConflict(t, result)
}

func TestAgeOfTheOtherSitesVolumeCountsOnTheOwnClock(t *testing.T) {
	f := newFixture(t)
	f.siteB.Now = f.siteA.Now.AddDate(0, 1, 0)
	id := f.createVolume()
	f.siteA.SendOutbox(f.siteB)
	require.Equal(t, f.siteB.Now.Unix(), f.siteB.MustGetVolume(id).GetCreatedUnix())
}
