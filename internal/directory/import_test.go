package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func (s *testSite) getOldestDeleteAgeSeconds() float64 {
	families, err := s.members[0].registry.Gather()
	require.NoError(s.t, err)
	for _, family := range families {
		if family.GetName() == "haystore_directory_oldest_unerased_delete_age_seconds" {
			return family.Metric[0].GetGauge().GetValue()
		}
	}
	return 0
}

func TestRebuildAndRestoreKeepTheAgeOfUnerasedDeletes(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const minAgeSeconds = 8
		config := newTestConfig()
		// The resolution of the metric is a second at this deadline.
		config.EraseDeadline, config.TrashRetention = units.Duration(100_000*time.Second), units.Duration(time.Hour)
		site, _ := startCluster(t, config, 1, 2)
		site.awaitNewestVersion()
		site.deleteRange(site.nodes[0].writeVolume().ID, 1, 2)
		waittest.WaitUntil(t, "the delete has aged", func() bool { return site.getOldestDeleteAgeSeconds() > minAgeSeconds })
		rebuildDirectory := func() {
			site.stopDirectory()
			site.bootstrapDirectory()
		}
		// A restore shifts the dates by whole seconds, and rounds in favour of the trash.
		for _, step := range []struct {
			replaceDirectory func()
			roundingSeconds  float64
		}{{rebuildDirectory, 0}, {site.saveBackup(), 1}} {
			step.replaceDirectory()
			site.awaitStatus("the import is complete", func(status protocol.SiteStatus) bool { return status.Directory.Imported })
			waittest.WaitUntil(t, "the garbage is found", func() bool { return site.getOldestDeleteAgeSeconds() > 0 })
			require.GreaterOrEqual(t, site.getOldestDeleteAgeSeconds(), minAgeSeconds-step.roundingSeconds)
		}
	})
}
