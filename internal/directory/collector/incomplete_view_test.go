package collector

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestShortStoreDoesNotCutTheRecordedLength(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		site := newFakeSite()
		site.appendNeedle(1, site.appendNeedle(1))
		site.volumes[0].acknowledgedEnd = new(cluster.Sequence(1))
		site.volumes[0].editRecord = func(volume *Volume) { volume.Length, volume.IsLengthConfirmed, volume.IsExact = 2, isSealed, isSealed }
		require.NoError(t, site.runPass(t.Context()))
		require.Empty(t, site.deletedAt)
	}
}

func TestProvisionalLengthCountsOnlyIfManifestsAreCommitted(t *testing.T) {
	for _, manifestEnd := range []*cluster.Sequence{nil, new(cluster.Sequence)} {
		site := newFakeSite()
		part := site.appendNeedle(1)
		site.volumes[0].hasRestarted = true
		site.volumes[0].editRecord = func(volume *Volume) {
			volume.Length, volume.IsLengthConfirmed, volume.ManifestEnd = 1, true, manifestEnd
		}
		require.Equal(t, manifestEnd == nil, site.runPass(t.Context()) != nil)
		require.Equal(t, manifestEnd != nil, site.isDeleted(part))

		site.isForced = true
		require.NoError(t, site.runPass(t.Context()))
		require.True(t, site.isDeleted(part))
		site.isForced = false
		require.NoError(t, site.runPass(t.Context()), "without an unnamed part, nothing is blocked")
	}
}

func TestTornTailBeyondTheLastManifestDoesNotStopASweep(t *testing.T) {
	site := newFakeSite()
	part := site.appendNeedle(1)
	site.volumes[0].lost = []uint32{1}
	site.volumes[0].editRecord = func(volume *Volume) {
		volume.Length, volume.IsLengthConfirmed, volume.ManifestEnd = 2, true, new(cluster.Sequence(1))
	}
	require.NoError(t, site.runPass(t.Context()))
	require.True(t, site.isDeleted(part))
}

func TestRestoredPartMayGetItsManifestFromANewWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newFakeSite()
		part := site.appendNeedle(0)
		site.hasWriterExited = true
		site.beforeCall = func() {
			if site.isDeleted(part.WithFlag(cluster.UploadFence)) && len(site.volumes) == 1 {
				site.appendNeedle(1, part)
			}
		}
		require.NoError(t, site.runPass(t.Context()))
		require.Len(t, site.volumes, 2)
		require.False(t, site.isDeleted(part))
	})
}
