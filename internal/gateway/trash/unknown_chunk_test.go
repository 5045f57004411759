package trash

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
)

func TestUnknownChunkKeepsAnObjectPendingUntilItsVolumeExpires(t *testing.T) {
	s, now := &Service{Objects: &objects.Service{}}, time.Now()
	s.Objects.ExpiryClock.RecordSiteTime(now.UnixMilli(), now.UnixMilli())
	for _, remaining := range []time.Duration{time.Hour, -time.Hour} {
		id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1}, MediaCode: 1}
		owner := verifiedID{id, &protocol.ObjectOutcome{State: protocol.ObjectErased}}
		id.IsManifest, id.ExpiresUnix = true, uint32(now.Add(remaining).Unix())
		_, err := s.checkCopies(t.Context(), []verifiedID{owner}, []metadata.CopyLink{{Object: id.Needle, CopyID: id.FormatUnsigned()}})
		require.NoError(t, err)
		require.Equal(t, remaining > 0, owner.outcome.State == protocol.ObjectPending)
	}
}
