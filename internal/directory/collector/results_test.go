package collector

import (
	"cmp"
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

func (s *fakeSite) AddIncompleteManifests(_ context.Context, id cluster.VolumeID, manifests metadata.NeedleSet) error {
	defer s.beginCall()()
	for _, sequence := range manifests.ToBitmap().ToArray() {
		s.incompleteManifests = append(s.incompleteManifests, cluster.NeedleKey{Volume: id, Sequence: cluster.Sequence(sequence)})
	}
	return nil
}

func (s *fakeSite) SetBlocked(_ context.Context, isBlocked bool) error {
	if s.blockedSince = cmp.Or(s.blockedSince, time.Now()); !isBlocked {
		s.blockedSince = time.Time{}
	}
	return nil
}

func (s *fakeSite) GetBlockedDuration() time.Duration {
	if s.blockedSince.IsZero() {
		return 0
	}
	return time.Since(s.blockedSince)
}

func TestLiveManifestWithADeletedPartIsReported(t *testing.T) {
	site := newFakeSite()
	site.appendNeedle(1, site.appendNeedle(1))
	deleted := site.appendNeedle(1)
	manifest := site.appendNeedle(1, deleted)
	site.deletedAt[deleted] = time.Now()
	require.NoError(t, site.runPass(t.Context()))
	require.Equal(t, []cluster.NeedleKey{manifest}, site.incompleteManifests)
}

func TestBlockedDurationOutlastsAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newFakeSite()
		site.volumes = []*fakeVolume{{writer: 1, hasRestarted: true}}
		runTerm := func() time.Duration {
			term, endTerm := context.WithTimeout(t.Context(), time.Hour)
			defer endTerm()
			collector := New(site, slog.New(slog.DiscardHandler))
			collector.Run(term, 2*time.Hour)
			return collector.GetBlockedDuration()
		}
		require.Equal(t, time.Hour-maxFirstPassDelay, runTerm())
		require.Equal(t, 2*time.Hour-maxFirstPassDelay, runTerm())
		site.volumes[0].hasRestarted = false
		require.Zero(t, runTerm())
		require.Zero(t, site.blockedSince)
	})
}
