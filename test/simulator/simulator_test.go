package main

import (
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

var allBugsFlag = flag.Bool("all-bugs", false, "also search for the seeded bugs that take minutes to find")

func buildForTest(t *testing.T, withSeededBugs bool) (executable string) {
	if testing.Short() {
		t.Skip("compiles the standard library")
	}
	executable = filepath.Join(t.TempDir(), "simulator")
	require.NoError(t, buildSimulator(executable, withSeededBugs))
	return executable
}

func getTestOptions() options { return options{duration: time.Minute, realTimeout: time.Hour} }

// A seed's outcome depends only on the sources, so a failure here repeats with "go run ./test/simulator -duration 1m -seed N -v".
func TestSimulatedClusterKeepsItsPromises(t *testing.T) {
	o, report := getTestOptions(), &strings.Builder{}
	o.seed, o.count, o.jobCount = 1, 8, 2
	executable := buildForTest(t, false)
	err := runSeeds(executable, o, report)
	o.count, o.kinds = 2, expiryClockStepKind
	fmt.Fprintln(report, "with -kinds", o.kinds)
	err = errors.Join(err, runSeeds(executable, o, report))
	o.kinds = isolatedRestartKind
	fmt.Fprintln(report, "with -kinds", o.kinds)
	err = errors.Join(err, runSeeds(executable, o, report))
	o.kinds = flashCacheKind + ",erasure-status,power-loss,io-errors"
	fmt.Fprintln(report, "with -kinds", o.kinds)
	err = errors.Join(err, runSeeds(executable, o, report))
	o.kinds = returningDisksKind
	fmt.Fprintln(report, "with -kinds", o.kinds)
	err = errors.Join(err, runSeeds(executable, o, report))
	o.kinds = nameFaultKinds
	fmt.Fprintln(report, "with -kinds", o.kinds)
	err = errors.Join(err, runSeeds(executable, o, report))
	o.kinds = rangeKinds
	fmt.Fprintln(report, "with -kinds", o.kinds)
	err = errors.Join(err, runSeeds(executable, o, report))
	o.count, o.kinds = 1, trimmingKind+","+rangeRollbackKind+","+restoreKind
	fmt.Fprintln(report, "with -kinds", o.kinds)
	err = errors.Join(err, runSeeds(executable, o, report))
	o.kinds = lifecycleKind + ",cut-link,power-loss,pause"
	fmt.Fprintln(report, "with -kinds", o.kinds)
	err = errors.Join(err, runSeeds(executable, o, report))
	o.count, o.kinds = 1, wideStripesKind+",power-loss,lost-disk,"+eraseKind
	fmt.Fprintln(report, "with -kinds", o.kinds)
	err = errors.Join(err, runSeeds(executable, o, report))
	o.count, o.kinds, o.duration = 2, substitutionKind, 10*time.Second
	fmt.Fprintln(report, "with -kinds", o.kinds, "-duration", o.duration)
	err = errors.Join(err, runSeeds(executable, o, report))
	t.Log(report)
	require.NoError(t, err)
}

func TestSeedReplaysExactly(t *testing.T) {
	executable, o := buildForTest(t, false), getTestOptions()
	o.kinds, o.duration = "power-loss,pause,partition,bit-flip,lost-disk,rollback-members", 30*time.Second
	getSummary := func(seed uint64) string {
		output, err := runChild(executable, o, seed)
		assert.NoError(t, err, output) // the test continues, because a failure must replay too
		require.Contains(t, output, "digest")
		_, summary, _ := strings.Cut(output, "of CPU")
		return summary
	}
	first := getSummary(1)
	require.Equal(t, first, getSummary(1))
	require.NotEqual(t, first, getSummary(2))
}

func TestSimulatorFindsSeededBugs(t *testing.T) {
	const maxSeedCount = 200
	executable := buildForTest(t, true)
	for name, search := range bugSearches {
		t.Run(name, func(t *testing.T) {
			if search.isSlow && !*allBugsFlag {
				t.Skip("needs -all-bugs")
			}
			t.Parallel()
			o := getTestOptions()
			o.bug, o.kinds, o.duration = name, search.kinds, 2*time.Minute
			for seed := range uint64(maxSeedCount) {
				// A bug can have several symptoms, and which seed shows which changes with the sources.
				if output, err := runChild(executable, o, seed); err != nil {
					if t.Logf("seed %d, %s", seed, output); regexp.MustCompile(search.expected).MatchString(output) {
						return
					}
				}
			}
			t.Fatalf("none of %d seeds failed with %q", maxSeedCount, search.expected)
		})
	}
}

const (
	lostData       = "lacks redundancy|P1|P2|incomplete|unreadable"
	wrongName      = "not linearizable|the same names|garbage queue"
	rangeKinds     = tableServersKind + "," + splitsKind
	nameFaultKinds = namesKind + ",power-loss,pause,cut-link,cut-leaders,partition,reset-connections,rollback-members,lost-directory"
)

var bugSearches = map[string]struct {
	kinds, expected string
	isSlow          bool
}{
	"acknowledge-one-site":             {"cut-link", "lacks redundancy|P4", false},
	"purge-skips-flash-cache":          {flashCacheKind + ",erasure-status", "flash cache", true},
	"removal-skips-flash-cache":        {flashCacheKind + ",erasure-status,operation", "flash cache", true},
	"wide-stripe-counts-six-fragments": {wideStripesKind + ",lost-disk", "lacks redundancy", true},
	"wide-stripe-has-no-decoder":       {wideStripesKind, "although it can reach", true},
	"adopt-for-another-address":        {"none", "until the cluster has converged", true},
	"shared-call-ids-collide":          {"none", "until the cluster has converged", true},
	"claim-hides-first-attempt":        {"none", "erased", true},
	"retry-is-unrecorded":              {"erasure-status", "erased", true},
	"gone-writer-is-not-searched":      {"kill,terminate,power-loss", "erased", true},
	"audit-trusts-records":             {"kill", `the status is "safe"`, false},
	"one-of-three-acknowledges":        {"hung-disk,power-loss,lost-disk", lostData, true},
	"lagging-counts-are-exact":         {laggingReplicaKind, lostData, true},
	"old-disk-truncates":               {"torn-tail,rollback-disk", lostData, false},
	"partitioned-leader-stays":         {"cut-leaders,cut-leader-nodes", "unavailable for", false},
	"site-time-follows-steps":          {expiryClockStepKind, lostData, false},
	"replaced-site-counts":             {substitutionKind, "P1: the replaced site", true},
	"deletes-precede-fence":            {substitutionKind, "P3", true},
	"fenced-site-grants-leases":        {substitutionKind, "P3", true},
	"fenced-site-serves-names":         {namesKind + "," + substitutionKind, wrongName, true},
	"skip-sync":                        {"power-loss", lostData, true},
	"lease-never-expires":              {"cut-from-directory", "P3", true},
	"remove-damaged-shard":             {"last-copy,bit-flip,operation", lostData, true},
	"remove-returning-shard":           {"last-copy,late-return,bit-flip", lostData, true},
	"bad-needle-blocks-repair":         {"last-copy,bit-flip,cut-link", "until the cluster has converged", true},
	"unsealable-after-site-loss":       {"lost-site,dark-site", "unconfirmed", true},
	"ignore-unknown-volumes":           {"rollback-directories", lostData + "|waited", true},
	"ignore-directory-rollback":        {"rollback-members", lostData + "|P3|accepts no upload|waited|unavailable", true},
	"grant-without-witness":            {isolatedRestartKind, "P3", true},
	"paused-process-is-witness":        {isolatedRestartKind, "P3", true},
	"name-acknowledged-in-one-site":    {nameFaultKinds, wrongName, true},
	"offer-skips-stores":               {s3PutsKind, "P1|each key of S3 is readable", true},
	"seal-drops-offered-needle":        {s3PutsKind, wrongName + "|each key of S3 is readable", true},
	"delegation-frees-key":             {s3PutsKind, wrongName, true},
	"expiry-ignores-version":           {lifecycleKind, "a lifecycle rule has deleted", true},
	"write-sets-no-timer":              {lifecycleKind, "each expired key is deleted", true},
	"name-write-repeats":               {nameFaultKinds, wrongName, true},
	"name-update-ignores-version":      {namesKind, wrongName, true},
	"name-update-queues-its-id":        {namesKind, wrongName, true},
	"copy-ignores-deletion":            {migrationKind, wrongName, true},
	"listing-shows-written-key":        {migrationKind, wrongName + "|after its takedown", true},
	"bucket-change-ignores-lease":      {namesKind, "outdated bucket", true},
	"bucket-cache-ignores-fence":       {namesKind, "outdated bucket", true},
	"subscriber-skips-history":         {namesKind, "after its takedown", true},
	"names-ignore-rollback":            {namesKind, wrongName, true},
	"names-read-unverified":            {namesKind + "," + isolatedRestartKind, wrongName, true},
	"merge-keeps-trimmed-names":        {trimmingKind, "has the probe", true},
	"trimmed-names-return":             {trimmingKind + "," + returningDisksKind, "has the probe|" + wrongName, true},
	"nodes-ignore-later-ranges":        {rangeRollbackKind, "nobody has accepted", true},
	"backup-skips-later-ranges":        {restoreKind + "," + trimmingKind, "has the probe|" + wrongName, true},
	"restore-skips-later-logs":         {restoreKind, "has the probe|" + wrongName, true},
	"split-drops-outbox":               {splitsKind, wrongName, true},
	"session-ignores-bounds":           {splitsKind, wrongName + "|all ranges are complete", true},
	"merge-keeps-deleted-names":        {namesKind, wrongName, true},
	"merge-keeps-abandoned-writes":     {returningDisksKind, wrongName, true},
	"merge-covers-whole-epochs":        {returningDisksKind, wrongName + "|names are unavailable", true},
	"read-url-never-expires":           {"none", "signed URL works after its expiry", true},
	"upload-url-never-expires":         {"none", "signed URL works after its expiry", true},
	"upload-url-ignores-size":          {"none", "expected status 413", true},
	"crash-erases-registers":           {"kill,power-loss,dark-site", "gave a second ID.*/v1/uploads", true},
	"revoked-id-stays-in-slot":         {"cut-link,partition,reset-connections", lostData, true},
	"start-deletes-chosen-id":          {"kill,power-loss", lostData, true},
	"delete-log-reveals-ids":           {"none", "reveals the ID", true},
	"takedown-is-recoverable":          {"takedown", "recovered after its takedown", true},
	"takedown-does-nothing":            {"takedown,dark-site", "served after its takedown", true},
	"expired-volume-stays":             {"none", "is not erased", true},
}

func TestDocumentationListsEveryFaultAndBug(t *testing.T) {
	page := string(harness.ReadFileContent(t, "../../docs/develop/simulator.md"))
	kinds, _ := parseKinds("")
	for _, name := range append(kinds, listBugNames()...) {
		require.True(t, strings.Contains(page, "`"+name+"`"), "docs/develop/simulator.md does not list %s", name)
	}
}
