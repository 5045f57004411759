package collector

import (
	"errors"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestOtherSiteSuppliesTheManifestsOfALostFragment(t *testing.T) {
	site := newFakeSite()
	livePart, trashPart := site.appendNeedle(1), site.appendNeedle(1)
	liveManifest, trashManifest := site.appendNeedle(1, livePart), site.appendNeedle(1, trashPart)
	abandonedPart := site.appendNeedle(1)
	site.deletedAt[trashManifest] = time.Now()
	for index := range site.volumes[1].needles {
		site.volumes[1].needles[index].isOnlyInPeer = true
	}

	for _, failing := range []cluster.NeedleKey{liveManifest, trashManifest} {
		site.failPeerScan = func(requested *roaring.Bitmap) error {
			if requested.Contains(uint32(failing.Sequence)) {
				return errors.New("injected failure")
			}
			return nil
		}
		require.ErrorContains(t, site.runPass(t.Context()), "injected failure")
		require.Len(t, site.deletedAt, 1)
	}

	site.failPeerScan = nil
	require.NoError(t, site.runPass(t.Context()))
	require.False(t, site.isDeleted(livePart))
	require.True(t, site.isDeleted(trashPart))
	require.Equal(t, []cluster.NeedleKey{abandonedPart}, site.discards)
}

func TestOtherSiteSuppliesTheTrashOfAnAbsentHolder(t *testing.T) {
	site := newFakeSite()
	trashPart, abandonedPart := site.appendNeedle(1), site.appendNeedle(1)
	trashManifest := site.appendNeedle(1, trashPart)
	site.deletedAt[trashManifest] = time.Now()
	site.volumes[1].editRecord = func(volume *Volume) {
		volume.Length, volume.IsLengthConfirmed, volume.IsExact = 1, true, true
		volume.Holders, volume.HasAbsentHolder = nil, true
	}

	site.failPeerScan = func(*roaring.Bitmap) error { return errors.New("injected failure") }
	require.ErrorContains(t, site.runPass(t.Context()), "injected failure")
	require.Len(t, site.deletedAt, 1)

	site.failPeerScan = nil
	require.NoError(t, site.runPass(t.Context()))
	require.True(t, site.isDeleted(trashPart))
	require.Equal(t, []cluster.NeedleKey{abandonedPart}, site.discards)
}

func TestPurgedTrashNeedsNoAnswerFromTheOtherSite(t *testing.T) {
	site := newFakeSite()
	abandonedPart, purged := site.appendNeedle(1), site.appendNeedle(1)
	site.deletedAt[purged], site.volumes[0].needles[1].isUnreadable = time.Now(), true
	site.volumes[0].editRecord = func(volume *Volume) { volume.Purgeable = volume.Tombstones }
	site.failPeerScan = func(*roaring.Bitmap) error { return errors.New("injected failure") }
	require.NoError(t, site.runPass(t.Context()))
	require.Equal(t, []cluster.NeedleKey{abandonedPart}, site.discards)
}

// The other site was rebuilt after the delete, so its holders answer that they lack the manifest.
func TestTrashThatOnlyAnAbsentHolderHasKeepsItsParts(t *testing.T) {
	site := newFakeSite()
	trashPart, _ := site.appendNeedle(1), site.appendNeedle(1)
	site.deletedAt[site.appendNeedle(1, trashPart)] = time.Now()
	site.volumes[1].needles[0].isUnreadable = true
	site.volumes[1].editRecord = func(volume *Volume) {
		volume.Length, volume.IsLengthConfirmed, volume.IsExact = 1, true, true
		volume.Holders, volume.HasAbsentHolder = nil, true
	}
	require.NoError(t, site.runPass(t.Context()))
	require.True(t, site.isDeleted(trashPart))
	require.Empty(t, site.discards)
}
