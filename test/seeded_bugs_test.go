package test

import (
	"slices"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

// lostDataAuditTimeout is short, because an audit that expects a loss would otherwise wait for the data.
const lostDataAuditTimeout = 5 * time.Second

// TestCheckerFindsSeededBugs runs the scenarios of the promise tests on binaries that break one invariant each.
func TestCheckerFindsSeededBugs(t *testing.T) {
	t.Parallel()
	for name, seeded := range map[string]struct {
		bug      harness.Mutation
		options  harness.Options
		scenario func(*harness.Cluster)
		expected []history.Promise
	}{
		"acknowledge early": {
			bug: harness.Mutation{
				PathPrefix: "internal/transport/replication/log.go",
				OldText:    "min(l.getDurableCountLocked(cluster.SiteA), l.getDurableCountLocked(cluster.SiteB))",
				NewText:    "max(l.getDurableCountLocked(cluster.SiteA), l.getDurableCountLocked(cluster.SiteB))",
			},
			scenario: func(c *harness.Cluster) { cutLinkUnderLoad(c, [2]bool{true, true}, 2*history.RefusalLimit) },
			expected: []history.Promise{history.PartitionSafety},
		},
		"skip the sync": {
			bug:      harness.Mutation{PathPrefix: "internal/engine/volume/extents.go", OldText: "return a.file.Sync()", NewText: "return nil"},
			scenario: func(c *harness.Cluster) { losePowerEverywhere(c, lostDataAuditTimeout) },
			expected: []history.Promise{history.Durability, history.ReadCorrectness},
		},
		"skip the lease": {
			bug:      harness.Mutation{PathPrefix: "internal/store/lease/volume.go", OldText: "now < clock.Instant(expiry.Load())", NewText: "true"},
			options:  harness.Options{NodesPerSite: 2},
			scenario: deleteBehindStaleStores,
			expected: []history.Promise{history.DeleteFinality},
		},
		"seal short": {
			bug: harness.Mutation{ // a full volume has eight needles
				PathPrefix: "internal/cluster/metadata/volume_sync_record.go",
				OldText:    "max(r.FinalLength, r.MinLength)",
				NewText:    "min(max(r.FinalLength, r.MinLength), 6)",
			},
			options: harness.ConversionOptions,
			scenario: func(c *harness.Cluster) {
				harness.ConvertVolumes(c)
				c.AuditObjects(lostDataAuditTimeout)
			},
			expected: []history.Promise{history.Durability, history.ReadCorrectness},
		},
	} {
		t.Run(name, func(t *testing.T) {
			seeded.options.Build = harness.NewBuggyBuild(seeded.bug)
			c := harness.StartCluster(t, seeded.options)
			seeded.scenario(c)
			violations := history.Check(c.GetEvents(), 0)
			index := slices.IndexFunc(violations, func(found history.Violation) bool { return slices.Contains(seeded.expected, found.Promise) })
			if index < 0 {
				t.Fatalf("checker found %v, expected a violation of %v", violations, seeded.expected)
			}
			c.Logf("%d violations, such as %s", len(violations), violations[index])
		})
	}
}
