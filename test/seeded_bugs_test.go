package test

import (
	"slices"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/history"
)

// lostDataAuditTimeout is short, because an audit that expects a loss would otherwise wait for the data.
const lostDataAuditTimeout = 5 * time.Second

// TestCheckerFindsSeededBugs runs the scenarios of the promise tests on binaries that break one invariant each.
func TestCheckerFindsSeededBugs(t *testing.T) {
	t.Parallel()
	for name, seeded := range map[string]struct {
		bug      mutation
		options  clusterOptions
		scenario func(*testCluster)
		expected []history.Promise
	}{
		"acknowledge early": {
			bug: mutation{
				"internal/gateway/writer/volume.go",
				"min(slices.Min(v.durableCounts[0][:]), slices.Min(v.durableCounts[1][:]))",
				"max(slices.Min(v.durableCounts[0][:]), slices.Min(v.durableCounts[1][:]))",
			},
			scenario: func(c *testCluster) { cutLinkUnderLoad(c, [2]bool{true, true}, 2*history.RefusalLimit) },
			expected: []history.Promise{history.PartitionSafety},
		},
		"skip the sync": {
			bug:      mutation{"internal/volume/append.go", "err = a.file.Sync()", "err = nil"},
			scenario: func(c *testCluster) { losePowerEverywhere(c, lostDataAuditTimeout) },
			expected: []history.Promise{history.Durability, history.ReadCorrectness},
		},
		"skip the lease": {
			bug:      mutation{"internal/store/lease/volume.go", "now < clock.Instant(expiry.Load())", "true"},
			options:  clusterOptions{nodesPerSite: 2},
			scenario: deleteBehindStaleStores,
			expected: []history.Promise{history.DeleteFinality},
		},
		"seal short": {
			bug:     mutation{"internal/gateway/writer/maintenance.go", "NeedleCount: needleCount}", "NeedleCount: needleCount - needleCount/4}"},
			options: conversionOptions,
			scenario: func(c *testCluster) {
				convertVolumes(c)
				c.auditObjects(lostDataAuditTimeout)
			},
			expected: []history.Promise{history.Durability, history.ReadCorrectness},
		},
	} {
		t.Run(name, func(t *testing.T) {
			seeded.options.build = newBuggyBuild(seeded.bug)
			c := startCluster(t, seeded.options)
			seeded.scenario(c)
			violations := history.Check(c.getEvents(), 0)
			index := slices.IndexFunc(violations, func(found history.Violation) bool { return slices.Contains(seeded.expected, found.Promise) })
			if index < 0 {
				t.Fatalf("checker found %v, expected a violation of %v", violations, seeded.expected)
			}
			c.logf("%d violations, such as %s", len(violations), violations[index])
		})
	}
}
