package directory_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func findFirstNeedleAsWinner(_ context.Context, needles []metadata.UnacknowledgedNeedle) ([]metadata.Duplicate, error) {
	id, err := objectid.Parse(needles[0].ID)
	return []metadata.Duplicate{{Needle: id.Needle, Winner: cluster.NeedleKey{Volume: id.Needle.Volume}}}, err
}

func TestDuplicateThatTheDirectoryDiscardsHasADiscardMark(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		site, _ := startUpgradedCluster(t, 1)
		writer := site.nodes[0]
		writer.editLocked(func() { writer.node.URL = "http://127.0.0.1" })
		volume := writer.openVolume(2, 2, 2, 2)
		duplicate := objectid.ID{Needle: cluster.NeedleKey{Volume: volume.ID, Sequence: 1}, MediaCode: 1}
		mustCall(site, protocol.ReportOutcomes, protocol.OutcomeReport{
			Writer: volume.WriterProcess, Counts: []metadata.SettledCount{{Volume: volume.ID, NeedleCount: 2}},
			Needles: []metadata.UnacknowledgedNeedle{{ID: duplicate.FormatUnsigned(), Origin: metadata.UploadOrigin{Key: [16]byte{1}, LifetimeSeconds: 60, StoredUnix: 1}}},
		})
		site.deleteRange(volume.ID, 0, 1)
		var tombstones []uint32
		waittest.WaitUntil(t, "the duplicate is deleted", func() bool {
			tombstones = mustCall(site, protocol.LocateDeleted, protocol.VolumeNeedles{Volume: volume.ID}).Garbage.ToBitmap().ToArray()
			return len(tombstones) > 1
		})
		require.Equal(t, []uint32{0, 1, uint32(duplicate.Needle.WithFlag(cluster.DiscardMark).Sequence)}, tombstones)
	})
}
