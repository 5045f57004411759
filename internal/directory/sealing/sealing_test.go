package sealing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/sealing"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

func newResult(lengthSource protocol.LengthSource, needleCount cluster.Sequence, clones ...protocol.FenceResponse) sealing.FenceResult {
	return sealing.FenceResult{Responses: append(clones, protocol.FenceResponse{LengthSource: lengthSource, NeedleCount: needleCount})}
}

func TestFenceResultsGiveAnExactOrProvisionalLength(t *testing.T) {
	givenUp := sealing.FenceResult{IsGivenUp: true}
	for name, test := range map[string]struct {
		results  sealing.FenceResults
		shards   []state.Shard
		expected metadata.VolumeSyncRecord
	}{
		"no answer":    {},
		"all given up": {results: sealing.FenceResults{{givenUp, givenUp}, {givenUp, givenUp}}},
		"all given up, but one is recorded under another disk ID": {
			results: sealing.FenceResults{{givenUp, givenUp}, {givenUp, givenUp}}, shards: []state.Shard{{End: 7}},
			expected: metadata.VolumeSyncRecord{Sealed: true, FinalLength: 7},
		},
		"one exact count": {
			results:  sealing.FenceResults{{newResult(protocol.Authoritative, 2), newResult(protocol.Restarted, 8)}},
			expected: metadata.VolumeSyncRecord{Sealed: true, FinalLength: 8},
		},
		"second least exact count": {
			results:  sealing.FenceResults{{newResult(protocol.Authoritative, 9), newResult(protocol.Restarted, 2)}, {newResult(protocol.Authoritative, 8), newResult(protocol.Authoritative, 3)}},
			expected: metadata.VolumeSyncRecord{Sealed: true, IsExact: true, FinalLength: 8},
		},
		"greatest restarted count": {
			results:  sealing.FenceResults{{newResult(protocol.Restarted, 2), givenUp}, {newResult(protocol.Restarted, 8)}},
			expected: metadata.VolumeSyncRecord{Sealed: true, FinalLength: 8, Unanswered: 0b1000},
		},
		"unread tail": {
			results:  sealing.FenceResults{{newResult(protocol.PartlyRead, 2), givenUp}, {givenUp, givenUp}},
			expected: metadata.VolumeSyncRecord{Sealed: true, FinalLength: 2, Unanswered: 0b0001},
		},
		"clone": {
			results:  sealing.FenceResults{{newResult(protocol.Authoritative, 5, protocol.FenceResponse{LengthSource: protocol.Restarted, NeedleCount: 1})}},
			expected: metadata.VolumeSyncRecord{Sealed: true, FinalLength: 5, Unanswered: 0b1110},
		},
		"silent claimant": {results: sealing.FenceResults{{newResult(protocol.Restarted, 1, protocol.FenceResponse{})}}},
	} {
		volume := &state.Volume{Shards: test.shards}
		if command := sealing.DecideSeal(volume, cluster.SiteA, test.results); command != nil {
			command.EditVolume(volume, 1)
		}
		require.Equal(t, test.expected, volume.VolumeSyncRecord, name)
	}
}

func TestFenceIsNeededUntilTheLengthIsConfirmed(t *testing.T) {
	input := sealing.SealInput{IsReachable: func(cluster.DiskID) bool { return true }, IsDraining: func(cluster.DiskID) bool { return false }}
	open, exact := state.Shard{Open: true}, metadata.VolumeSyncRecord{Sealed: true, IsExact: true, FinalLength: 5}
	for index, test := range []struct {
		volume   state.Volume
		expected sealing.Need
	}{
		{state.Volume{Shards: []state.Shard{open, open}}, sealing.NotNeeded},
		{state.Volume{Shards: []state.Shard{open, {Open: true, Damaged: true}}}, sealing.NeededUnlessResolved},
		{state.Volume{Shards: []state.Shard{open}}, sealing.NeededUnlessResolved},
		{state.Volume{VolumeSyncRecord: metadata.VolumeSyncRecord{Sealed: true, Unanswered: 1}}, sealing.NeededUnlessResolved},
		{state.Volume{VolumeSyncRecord: exact, Shards: []state.Shard{{WriteReplica: true, End: 4}}}, sealing.NeededOnce},
		{state.Volume{VolumeSyncRecord: exact, Shards: []state.Shard{{WriteReplica: true, End: 5}}}, sealing.NotNeeded},
	} {
		require.Equal(t, test.expected, sealing.AssessVolume(&test.volume, input), "case %d", index)
	}
}

func TestWritersLengthIsExactOnlyIfAnotherProcessHasNoUnknownNeedle(t *testing.T) {
	request, volume := protocol.SealVolumeRequest{WriterProcess: 1, NeedleCount: new(cluster.Sequence(3)), AppendedCount: 5}, &state.Volume{}
	volume.Volume.WriteReplicas[cluster.SiteA][0].Process = request.WriterProcess
	own, longer := newResult(protocol.Authoritative, 3), newResult(protocol.Authoritative, 9)
	for name, test := range map[string]struct {
		results        sealing.FenceResults
		expectedLength cluster.Sequence
		isExact        bool
	}{
		"appends in flight":          {sealing.FenceResults{{own, newResult(protocol.Authoritative, 5)}}, 3, true},
		"only its own store answers": {sealing.FenceResults{{own}}, 3, false},
		"rolled back, one answers":   {sealing.FenceResults{{{}, longer}}, 9, false},
		"rolled back, all answer":    {sealing.FenceResults{{own, longer}, {longer, longer}}, 9, true},
	} {
		command := sealing.DecideWriterSeal(volume, cluster.SiteA, test.results, request)
		require.Equal(t, state.SealVolume{FinalLength: &test.expectedLength, IsExact: test.isExact}, command, name)
	}
}
