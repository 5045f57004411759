package collector

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// fakeNeedle is a part unless it names parts.
type fakeNeedle struct {
	named        []cluster.NeedleKey
	isUnreadable bool
	// isOnlyInPeer means that only the other site's store examines it.
	isOnlyInPeer bool
}

type fakeVolume struct {
	writer  cluster.ProcessID
	needles []fakeNeedle
	lost    []uint32
	// hasRestarted means that no write replica can give the length.
	hasRestarted bool
	// editRecord and acknowledgedEnd, if set, change the answers of the directory and of the store.
	editRecord      func(*Volume)
	acknowledgedEnd *cluster.Sequence
}

// fakeSite has open volumes, whose IDs are their indexes plus one. Its store examines one needle per call.
type fakeSite struct {
	// beforeCall, if set, lets time pass.
	beforeCall func()

	mutex           sync.Mutex
	volumes         []*fakeVolume
	deletedAt       map[cluster.NeedleKey]time.Time
	inUse, discards []cluster.NeedleKey
	hasWriterExited bool
	writerErr       error
	// failPeerScan, if set, returns the error of a scan in the other site.
	failPeerScan        func(requested *roaring.Bitmap) error
	isForced            bool
	blockedSince        time.Time
	incompleteManifests []cluster.NeedleKey
}

func newFakeSite() *fakeSite { return &fakeSite{deletedAt: map[cluster.NeedleKey]time.Time{}} }

func (s *fakeSite) beginCall() (endCall func()) {
	if s.beforeCall != nil {
		s.beforeCall()
	}
	s.mutex.Lock()
	return s.mutex.Unlock
}

// appendNeedle appends to the last volume, or to a new one if that has another writer or two needles.
func (s *fakeSite) appendNeedle(writer cluster.ProcessID, named ...cluster.NeedleKey) cluster.NeedleKey {
	if count := len(s.volumes); count == 0 || s.volumes[count-1].writer != writer || len(s.volumes[count-1].needles) == 2 {
		s.volumes = append(s.volumes, &fakeVolume{writer: writer})
	}
	last := s.volumes[len(s.volumes)-1]
	last.needles = append(last.needles, fakeNeedle{named: named})
	return cluster.NeedleKey{Volume: cluster.VolumeID(len(s.volumes)), Sequence: cluster.Sequence(len(last.needles) - 1)}
}

func (s *fakeSite) isDeleted(key cluster.NeedleKey) bool { return !s.deletedAt[key].IsZero() }

func (s *fakeSite) runPass(ctx context.Context) error {
	return New(s, slog.New(slog.DiscardHandler)).runPass(ctx, s.isForced)
}

func (s *fakeSite) ListVolumes(_ context.Context, start cluster.VolumeID) (map[cluster.ProcessID][]cluster.VolumeID, cluster.VolumeID, error) {
	defer s.beginCall()()
	volumesByWriter := map[cluster.ProcessID][]cluster.VolumeID{}
	for index, volume := range s.volumes {
		if id := cluster.VolumeID(index + 1); id >= start {
			volumesByWriter[volume.writer] = append(volumesByWriter[volume.writer], id)
		}
	}
	return volumesByWriter, cluster.VolumeID(len(s.volumes) + 1), nil
}

func (s *fakeSite) GetVolume(_ context.Context, id cluster.VolumeID) (Volume, error) {
	defer s.beginCall()()
	volume := Volume{Volume: cluster.Volume{ID: id, WriterProcess: s.volumes[id-1].writer}, Tombstones: roaring.New(), Purgeable: roaring.New(), Lost: roaring.BitmapOf(s.volumes[id-1].lost...),
		Holders: make([]cluster.Endpoint, 1)}
	for key := range s.deletedAt {
		if key.Volume == id {
			volume.Tombstones.Add(uint32(key.Sequence))
		}
	}
	if edit := s.volumes[id-1].editRecord; edit != nil {
		edit(&volume)
	}
	return volume, nil
}

func (*fakeSite) ListPeerHolders(context.Context, cluster.Volume) ([]cluster.Endpoint, error) {
	return []cluster.Endpoint{{Site: cluster.SiteB}}, nil
}

func (s *fakeSite) ScanParts(_ context.Context, store cluster.Endpoint, request protocol.ScanPartsRequest) (page protocol.ScanPartsResponse, _ error) {
	defer s.beginCall()()
	volume := s.volumes[request.Volume-1]
	if !volume.hasRestarted {
		page.AcknowledgedEnd = cmp.Or(volume.acknowledgedEnd, new(cluster.Sequence(len(volume.needles))))
	}
	requested, err := metadata.DecodeBitmap(request.Needles)
	isPeer := store.Site == cluster.SiteB
	if isPeer && s.failPeerScan != nil {
		if err := s.failPeerScan(requested); err != nil {
			return page, err
		}
	}
	for sequence, held := range volume.needles {
		if requested.ContainsInt(sequence) && !held.isUnreadable && (isPeer || !held.isOnlyInPeer) {
			if page.NamedParts = held.named; held.named == nil {
				page.Parts = []cluster.Sequence{cluster.Sequence(sequence)}
			}
			page.NamingManifests = slices.Repeat([]cluster.Sequence{cluster.Sequence(sequence)}, len(held.named))
			page.Examined = metadata.EncodeBitmap(roaring.BitmapOf(uint32(sequence)))
			break
		}
	}
	return page, err
}

func (s *fakeSite) ListPartsInUse(context.Context, cluster.Volume) ([]cluster.NeedleKey, bool, error) {
	defer s.beginCall()()
	if s.hasWriterExited {
		return nil, true, nil
	}
	return slices.Clone(s.inUse), false, s.writerErr
}

func (s *fakeSite) DeleteNeedles(_ context.Context, needles []cluster.NeedleKey, areDiscards bool) error {
	defer s.beginCall()()
	if areDiscards {
		s.discards = append(s.discards, needles...)
	}
	for _, key := range needles {
		if !s.isDeleted(key) {
			s.deletedAt[key] = time.Now()
		}
	}
	return nil
}

func TestPassDeletesExactlyTheAbandonedParts(t *testing.T) {
	site := newFakeSite()
	named, abandoned, ofDeleted, inUse := site.appendNeedle(1), site.appendNeedle(1), site.appendNeedle(1), site.appendNeedle(1)
	site.appendNeedle(1, named)
	deletedManifest := site.appendNeedle(1, ofDeleted)
	site.deletedAt[deletedManifest], site.inUse = time.Now(), []cluster.NeedleKey{inUse}
	require.NoError(t, site.runPass(t.Context()))
	require.ElementsMatch(t, []cluster.NeedleKey{deletedManifest, abandoned, ofDeleted}, slices.Collect(maps.Keys(site.deletedAt)))
}

func TestPassDiscardsOnlyThePartsThatNoRecoveryNeeds(t *testing.T) {
	site := newFakeSite()
	abandoned, ofTrash, ofDiscarded := site.appendNeedle(1), site.appendNeedle(1), site.appendNeedle(1)
	trashManifest, discardedManifest := site.appendNeedle(1, ofTrash), site.appendNeedle(1, ofDiscarded)
	for _, key := range []cluster.NeedleKey{trashManifest, discardedManifest, discardedManifest.WithFlag(cluster.DiscardMark)} {
		site.deletedAt[key] = time.Now()
	}
	site.hasWriterExited = true
	synctest.Test(t, func(t *testing.T) { require.NoError(t, site.runPass(t.Context())) })
	require.True(t, site.isDeleted(ofTrash))
	require.ElementsMatch(t, []cluster.NeedleKey{abandoned, ofDiscarded}, site.discards)
}

func TestUncertaintyStopsOnlyThatWritersSweep(t *testing.T) {
	for expected, injectFault := range map[string]func(*fakeVolume){
		"needle 1 is unreadable": func(volume *fakeVolume) { volume.needles[1].isUnreadable = true },
		"length is unconfirmed":  func(volume *fakeVolume) { volume.needles, volume.hasRestarted = volume.needles[:1], true },
	} {
		site := newFakeSite()
		part := site.appendNeedle(1)
		site.appendNeedle(1, part)
		ofOtherWriter := site.appendNeedle(2)
		injectFault(site.volumes[0])
		require.ErrorContains(t, site.runPass(t.Context()), expected)
		require.False(t, site.isDeleted(part))
		require.True(t, site.isDeleted(ofOtherWriter))
	}
}

func TestAcceptedLossStopsASweepUnlessItIsForced(t *testing.T) {
	site := newFakeSite()
	part := site.appendNeedle(1)
	site.appendNeedle(1, part)
	site.volumes[0].needles[1].isUnreadable, site.volumes[0].lost = true, []uint32{1}
	require.ErrorContains(t, site.runPass(t.Context()), "lost needle 1")
	require.Empty(t, site.deletedAt)
	site.isForced = true
	require.NoError(t, site.runPass(t.Context()))
	require.True(t, site.isDeleted(part))
}

func TestSilentWriterKeepsItsParts(t *testing.T) {
	site := newFakeSite()
	site.appendNeedle(1)
	site.writerErr = errors.New("injected timeout")
	require.ErrorIs(t, site.runPass(t.Context()), site.writerErr)
	require.Empty(t, site.deletedAt)
}

func TestRestoredVolumeMayHoldAnyWritersNeedles(t *testing.T) {
	site := newFakeSite()
	site.appendNeedle(0, site.appendNeedle(1))
	site.appendNeedle(2, site.appendNeedle(0))
	require.NoError(t, site.runPass(t.Context()))
	require.Empty(t, site.deletedAt)
}

// The upload follows the gateway's protocol, with stores that learn of a tombstone as late as a lease allows.
func TestAcknowledgedUploadKeepsItsPartsInEverySchedule(t *testing.T) {
	outcomeCounts := map[bool]int{}
	for seed := range uint64(3000) {
		synctest.Test(t, func(t *testing.T) {
			newDelay := func(stream uint64) func() {
				random := rand.New(rand.NewPCG(seed, stream))
				limit := time.Second << random.IntN(8)
				return func() { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
			}
			site := newFakeSite()
			site.beforeCall, site.hasWriterExited = newDelay(0), seed%2 == 0
			delayUpload := newDelay(1)
			runStep := func(step func()) {
				delayUpload()
				site.mutex.Lock()
				defer site.mutex.Unlock()
				step()
			}
			var pass sync.WaitGroup
			pass.Go(func() { require.NoError(t, site.runPass(t.Context())) })
			var parts []cluster.NeedleKey
			for range 1 + seed%3 {
				runStep(func() {
					parts = append(parts, site.appendNeedle(1))
					site.inUse = parts
				})
			}
			runStep(func() { site.appendNeedle(1, parts...) })
			isAcknowledged := false
			runStep(func() {
				isVisible := func(key cluster.NeedleKey) bool {
					return site.isDeleted(key) && time.Since(site.deletedAt[key]) > protocol.LeaseDuration
				}
				isAcknowledged = !slices.ContainsFunc(parts, func(part cluster.NeedleKey) bool {
					return isVisible(part) || isVisible(part.WithFlag(cluster.UploadFence))
				})
				site.inUse = nil
			})
			pass.Wait()
			outcomeCounts[isAcknowledged]++
			require.False(t, isAcknowledged && slices.ContainsFunc(parts, site.isDeleted), "seed %d lost a part", seed)
			require.True(t, isAcknowledged || site.hasWriterExited, "seed %d failed the upload of a live writer", seed)
		})
	}
	require.Len(t, outcomeCounts, 2, "some uploads must be acknowledged and some fenced")
}

func TestRequestedPassStartsAfterTheRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newFakeSite()
		site.beforeCall = func() { time.Sleep(time.Second) }
		c := New(site, slog.New(slog.DiscardHandler))
		go c.Run(t.Context(), time.Hour)
		first := c.PollPass(protocol.CollectionPass{})
		time.Sleep(time.Second / 2)
		second := c.PollPass(protocol.CollectionPass{})
		time.Sleep(time.Second)
		require.True(t, c.PollPass(first).IsFinished)
		require.False(t, c.PollPass(second).IsFinished)
		time.Sleep(time.Second)
		require.True(t, c.PollPass(second).IsFinished)
	})
}

func TestBlockedDurationCountsConsecutiveFailuresOfOneWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newFakeSite()
		site.appendNeedle(1)
		site.appendNeedle(2)
		collector := New(site, slog.New(slog.DiscardHandler))
		for _, step := range []struct {
			blockedWriter cluster.ProcessID
			expected      time.Duration
		}{{1, time.Hour}, {1, 2 * time.Hour}, {2, time.Hour}, {0, 0}} {
			for _, volume := range site.volumes {
				volume.hasRestarted = volume.writer == step.blockedWriter
			}
			require.Equal(t, step.blockedWriter != 0, collector.runPass(t.Context(), false) != nil)
			time.Sleep(time.Hour)
			require.Equal(t, step.expected, collector.GetBlockedDuration())
		}
	})
}

func TestWriterWhoseVolumesWereDroppedIsNoLongerBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newFakeSite()
		site.volumes = []*fakeVolume{{writer: 1, hasRestarted: true}}
		collector := New(site, slog.New(slog.DiscardHandler))
		require.Error(t, collector.runPass(t.Context(), false))
		site.volumes = nil
		time.Sleep(time.Hour)
		require.NoError(t, collector.runPass(t.Context(), false))
		require.Zero(t, collector.GetBlockedDuration())
	})
}
