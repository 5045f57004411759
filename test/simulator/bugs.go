package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/mipic/haystore/test/overlay"
)

// hasSeededBugs is true in a build with addSeededBugs.
const hasSeededBugs = false

// bugVariable is the environment variable that turns one seeded bug on.
const bugVariable = "SEEDED_BUG"

func replaceText(path, oldText, newText string) overlay.Mutation {
	return overlay.Mutation{PathPrefix: path, OldText: oldText, NewText: newText}
}

// seededBugs are faults that the simulator must find. BUG stands for the condition that the bug is on, so that one build has all.
var seededBugs = map[string][]overlay.Mutation{
	"acknowledge-one-site": {replaceText("internal/transport/replication/log.go", "l.getDurableCountLocked(cluster.SiteB))",
		"l.getDurableCountLocked(map[bool]cluster.Site{false: cluster.SiteB, true: cluster.SiteA}[BUG]))")},
	"skip-sync":           {replaceText("internal/engine/volume/extents.go", "return a.file.Sync()", "if BUG { return nil }; return a.file.Sync()")},
	"lease-never-expires": {replaceText("internal/store/lease/volume.go", "now < clock.Instant(expiry.Load())", "(BUG || now < clock.Instant(expiry.Load()))")},

	"old-disk-truncates": {replaceText("internal/directory/sealing/sealing.go", "r.Responses[0].LengthSource == protocol.Authoritative",
		"(BUG && r.isFenced() || r.Responses[0].LengthSource == protocol.Authoritative)")},
	"remove-damaged-shard": {
		replaceText("internal/directory/planner/removal.go", "stored.IsBlank()", "(BUG && stored.Damaged || stored.IsBlank())"),
		replaceText("internal/directory/planner/removal.go", "; !uncovered.IsEmpty() {", "; !BUG && !uncovered.IsEmpty() {"),
	},
	"remove-returning-shard": {
		replaceText("internal/directory/planner/removal.go", "needed.AndNot(tombstones)", "needed.AndNot(tombstones); if BUG { needed.Clear() }"),
	},
	"bad-needle-blocks-repair": {replaceText("internal/directory/planner/jobs.go", "job.MayOmit = l.LacksSource", "job.MayOmit = !BUG && l.LacksSource")},
	"unsealable-after-site-loss": {
		replaceText("internal/directory/replicated/replicated.go", "return hasRegisteredWithoutDisk", "return !BUG && hasRegisteredWithoutDisk"),
	},
	"audit-trusts-records": {replaceText("internal/directory/fleet/audit.go", "return evidence\n",
		`if BUG && evidence.Problem == "is unreachable" { evidence.Problem = "" }; return evidence`+"\n")},
	"ignore-unknown-volumes": {
		replaceText("internal/directory/state/adoption.go", "|| report.Open ||", "|| BUG || report.Open ||"),
		replaceText("internal/directory/fleet/adoption.go", "var found []unknownShard", "if BUG { return nil, nil }; var found []unknownShard"),
	},
	"partitioned-leader-stays":  {replaceText("internal/directory/handover_partial.go", "if !l.upgrades.AwaitVersion(", "if BUG || !l.upgrades.AwaitVersion(")},
	"ignore-directory-rollback": {replaceText("internal/directory/replicated/marks.go", "s.rollback.Store(found)", "if BUG { return nil }; s.rollback.Store(found)")},

	"site-time-follows-steps": {replaceText("internal/directory/fleet/steady_clock.go", "case c.followReading(median):", "case BUG || c.followReading(median):")},

	"read-url-never-expires":   {replaceText("internal/api/gateway/signedurl.go", "if remaining <= 0 {", "if !BUG && remaining <= 0 {")},
	"upload-url-never-expires": {replaceText("internal/api/gateway/upload_url.go", "case remaining <= 0:", "case !BUG && remaining <= 0:")},
	"upload-url-ignores-size":  {replaceText("internal/api/gateway/upload_url.go", "key := objects.DeriveRegisterKey(", "if BUG { signed.MaxSize++ }; key := objects.DeriveRegisterKey(")},
	"crash-erases-registers":   {replaceText("internal/gateway/register/log.go", "firstBatch := ", "if BUG { clear(t.entries) }; firstBatch := ")},
	"revoked-id-stays-in-slot": {replaceText("internal/gateway/objects/settler.go", "chosen, err := updateSlot(", "if BUG { return object.Needles, nil }; chosen, err := updateSlot(")},
	"start-deletes-chosen-id":  {replaceText("internal/gateway/objects/settler.go", "return nil, s.linkDuplicates(", "if BUG { return object.Needles, nil }; return nil, s.linkDuplicates(")},
	"delete-log-reveals-ids":   {replaceText("internal/gateway/trash/log.go", "entry.Object = id.FormatUnsigned()", "if entry.Object = id.FormatUnsigned(); BUG { entry.Object = id.String() }")},
	"takedown-is-recoverable":  {replaceText("internal/gateway/trash/trash.go", "append(marks, id.Needle.GetTakedownMark())", "append(marks, id.Needle.GetTakedownMark()); if BUG { marks = nil }")},
	"takedown-does-nothing":    {replaceText("internal/gateway/trash/trash.go", "s.Objects.ListNeedles(ctx, ids), marks", "s.Objects.ListNeedles(ctx, map[bool][]objectid.ID{false: ids}[BUG]), marks")},
	"expired-volume-stays":     {replaceText("internal/directory/scheduler/examine.go", "command = state.VoteForExpiry{Volume: e.volume}", "if !BUG { command = state.VoteForExpiry{Volume: e.volume} }")},
}

func listBugNames() []string { return slices.Sorted(maps.Keys(seededBugs)) }

const bugSource = `package %s

import "os"

var seededBug = os.Getenv(%q)
`

func addSeededBugs(files overlay.Files, moduleDirectory string, sources map[string]string) error {
	mutations := []overlay.Mutation{{PathPrefix: "test/simulator/bugs.go", OldText: "hasSeededBugs = false\n", NewText: "hasSeededBugs = true\n"}}
	for _, name := range listBugNames() {
		for _, mutation := range seededBugs[name] {
			mutation.NewText = strings.ReplaceAll(mutation.NewText, "BUG", fmt.Sprintf("(seededBug == %q)", name))
			mutations = append(mutations, mutation)
			directory := filepath.Join(moduleDirectory, filepath.Dir(mutation.PathPrefix))
			files[filepath.Join(directory, "seeded_bug.go")] = fmt.Sprintf(bugSource, filepath.Base(directory), bugVariable)
		}
	}
	return files.AddMutations(moduleDirectory, sources, mutations)
}
