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

	"purge-skips-flash-cache":   {replaceText("internal/store/purge.go", "return needles.Contains(", "return !BUG && needles.Contains(")},
	"removal-skips-flash-cache": {replaceText("internal/store/flash_cache.go", "return d.findCacheableShard(key) == nil", "return !BUG && d.findCacheableShard(key) == nil")},

	"wide-stripe-counts-six-fragments": {replaceText("internal/directory/audit/assess.go", "NominalCount: stripe.CountFragments()",
		"NominalCount: map[bool]int{false: stripe.CountFragments(), true: cluster.NarrowFragments}[BUG]")},
	"wide-stripe-has-no-decoder": {replaceText("internal/gateway/routes/location.go", "	return l.Fragments[max(",
		"if BUG && len(l.Fragments) > 0 { return l.Fragments[cluster.NarrowWidth:cluster.NarrowFragments] }; return l.Fragments[max(")},

	"adopt-for-another-address": {replaceText("internal/transport/rpc/duplex.go", "	s.client.peers.adoptMultiplexed(", "if BUG { caller.address = s.address }; s.client.peers.adoptMultiplexed(")},
	"shared-call-ids-collide":   {replaceText("internal/transport/rpc/multiplexed.go", "	m.lifetime, m.fail = ", "if BUG { m.lastCallID = 0 }; m.lifetime, m.fail = ")},

	"claim-hides-first-attempt":   {replaceText("internal/gateway/objects/upload_token.go", "len(first.UnsignedIDs) == 0 {", "BUG || len(first.UnsignedIDs) == 0 {")},
	"retry-is-unrecorded":         {replaceText("internal/gateway/objects/upload_token.go", "case !mayHaveSkipped,", "case BUG, !mayHaveSkipped,")},
	"gone-writer-is-not-searched": {replaceText("internal/directory/outcomes/first_attempts.go", "if len(search.indexesByKey) == 0 {", "if BUG || len(search.indexesByKey) == 0 {")},

	"replaced-site-counts": {
		replaceText("internal/directory/substitution/coordinator.go", "if c.countOpenVolumes() > 0 {", "if !BUG && c.countOpenVolumes() > 0 {"),
	},
	"deletes-precede-fence": {replaceText("internal/directory/substitution/member.go", "if !replaced.IsFenced &&", "if !BUG && !replaced.IsFenced &&")},
	"fenced-site-grants-leases": {
		replaceText("internal/directory/replicated/marks.go", "return s.CheckGeneration()", "if BUG { return nil }; return s.CheckGeneration()"),
		replaceText("internal/directory/version_gate.go", "l.state.CheckGeneration(); err != nil", "l.state.CheckGeneration(); !BUG && err != nil"),
	},
	"fenced-site-serves-names": {replaceText("internal/table/verification.go", "case meta.IsFenced:", "case !BUG && meta.IsFenced:")},

	"old-disk-truncates": {replaceText("internal/directory/sealing/sealing.go", "r.Responses[0].LengthSource == protocol.Authoritative",
		"(BUG && r.isFenced() || r.Responses[0].LengthSource == protocol.Authoritative)")},
	"one-of-three-acknowledges": {replaceText("internal/transport/replication/protocol.go", "	return secondGreatest", "if BUG && len(replicas) == 3 { return greatest }; return secondGreatest")},
	"lagging-counts-are-exact": {replaceText("internal/directory/sealing/sealing.go", "	if len(lengths) == 0 {",
		"if all := slices.Sorted(slices.Values(append(r.listExactCounts(0), r.listExactCounts(1)...))); BUG && len(all) > 1 { return &all[1] }; if len(lengths) == 0 {")},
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
	"grant-without-witness":     {replaceText("internal/directory/rollback/witness.go", "if g.IsUnattended ||", "if BUG || g.IsUnattended ||")},
	"paused-process-is-witness": {replaceText("internal/sys/clock/pauses.go", "c.pauseCount++", "if !BUG { c.pauseCount++ }")},
	"ignore-directory-rollback": {replaceText("internal/directory/replicated/marks.go", "s.rollback.Store(found)", "if BUG { return nil }; s.rollback.Store(found)")},

	"name-acknowledged-in-one-site": {replaceText("internal/table/writes.go", "if err := cmp.Or(l.sender.AwaitConfirmedEnd(", "if BUG { return response, nil }; if err := cmp.Or(l.sender.AwaitConfirmedEnd(")},
	"offer-skips-stores":            {replaceText("internal/table/offers.go", "return confirmedCount == requiredReplicaCount", "return BUG && len(remote.Replicas) > 0 || confirmedCount == requiredReplicaCount")},
	"seal-drops-offered-needle":     {replaceText("internal/gateway/writer/discards.go", "return entry.GetStatus().IsOffered", "return !BUG && entry.GetStatus().IsOffered")},
	"delegation-frees-key":          {replaceText("internal/table/offers.go", "	results := make(chan *protocol.TableWriteResponse, 1)\n	go func() {", "if BUG { release(); release = func() {} }; results := make(chan *protocol.TableWriteResponse, 1); go func() {")},
	"expiry-ignores-version":        {replaceText("internal/gateway/names/lifecycle_timers.go", "NewUnchangedCondition(object))", "map[bool]Condition{false: NewUnchangedCondition(object)}[BUG])")},
	"write-sets-no-timer":           {replaceText("internal/gateway/names/lifecycle_timers.go", "if len(bucket.Lifecycle) == 0 {", "if BUG || len(bucket.Lifecycle) == 0 {")},
	"name-write-repeats":            {replaceText("internal/table/state/view.go", "return getRecord[protocol.WriteOutcome](", "if BUG { return outcome, false, nil }; return getRecord[protocol.WriteOutcome](")},
	"name-update-ignores-version":   {replaceText("internal/gateway/names/objects.go", "	condition.IfVersion = object.Version", "if !BUG { condition.IfVersion = object.Version }")},
	"name-update-queues-its-id":     {replaceText("internal/table/writes.go", "			previous.ObjectIDs, hasLargerRow =", "if BUG { replacedIDs = append(replacedIDs, row.ObjectIDs...) }; previous.ObjectIDs, hasLargerRow =")},
	"copy-ignores-deletion":         {replaceText("internal/gateway/names/sources.go", "	if state != Stored {", "if !BUG && state != Stored {")},
	"listing-shows-written-key":     {replaceText("internal/gateway/migration/listings.go", "; !isWritten && !isLocal(", "; (BUG || !isWritten) && !isLocal(")},
	"bucket-change-ignores-lease":   {replaceText("internal/gateway/names/bucket_cache.go", "	wakeup.Sleep(ctx, bucketLeaseWait)", "if !BUG { wakeup.Sleep(ctx, bucketLeaseWait) }")},
	"bucket-cache-ignores-fence":    {replaceText("internal/gateway/names/lookups.go", "isCurrent = response.Rows[", "isCurrent = BUG || response.Rows[")},
	"subscriber-skips-history":      {replaceText("internal/directory/state/takedown_log.go", "	page.Cursor.Incarnation = meta.Incarnation", "page.Cursor.Incarnation = meta.Incarnation; if BUG { page.Cursor.Version = meta.TakedownVersion }")},
	"merge-keeps-trimmed-names":     {replaceText("internal/table/tombstones.go", "if push.Page == nil ||", "if BUG || push.Page == nil ||")},
	"trimmed-names-return":          {replaceText("internal/table/receiver.go", "isSettled := ", "isSettled := !BUG && ")},
	"nodes-ignore-later-ranges":     {replaceText("internal/gateway/names/witness.go", "} else if r.latest != r.presented {", "} else if !BUG && r.latest != r.presented {")},
	"backup-skips-later-ranges":     {replaceText("internal/cli/backup/names.go", "	encoded := tablePage{", "if BUG && !page.Bounds.IsFirst() { page.Rows = page.Rows[max(len(page.Rows)-2, 0):] }; encoded := tablePage{")},
	"restore-skips-later-logs":      {replaceText("internal/cli/backup/name_log.go", "return r.trimmedVersion != nil &&", "return BUG && !r.bounds.IsFirst() || r.trimmedVersion != nil &&")},
	"split-drops-outbox":            {replaceText("internal/table/state/split.go", "	upper := t.meta\n", "upper := t.meta; if BUG { upper.OutboxStart = upper.OutboxEnd }\n")},
	"session-ignores-bounds":        {replaceText("internal/table/receiver.go", "case !request.Bounds.Equals(l.bounds):", "case !BUG && !request.Bounds.Equals(l.bounds) || l.bounds.CanSplitAt(request.Bounds.FirstKey):")},
	"names-ignore-rollback":         {replaceText("internal/table/state/view.go", "return mark.Index <= lastIndex,", "return BUG || mark.Index <= lastIndex,")},
	"names-read-unverified":         {replaceText("internal/table/verification.go", "case !meta.IsVerified(", "case !BUG && !meta.IsVerified(")},
	"merge-keeps-abandoned-writes":  {replaceText("internal/table/abandoned_writes.go", "; start < meta.OutboxEnd;", "; !BUG && start < meta.OutboxEnd;")},
	"merge-covers-whole-epochs":     {replaceText("internal/table/state/view.go", "	end := protocol.GetPrefixEnd(makeNumericKey(prefixCoverage,", "if BUG { mark.Index = 0 }; end := protocol.GetPrefixEnd(makeNumericKey(prefixCoverage,")},
	"merge-keeps-deleted-names":     {replaceText("internal/table/state/view.go", "; tombstone.Version > row.Version", "; !BUG && tombstone.Version > row.Version")},

	"site-time-follows-steps": {replaceText("internal/sitetime/tracker.go", "case t.count.Certainty == Interrupted && least", "case BUG && least > Tolerance || t.count.Certainty == Interrupted && least")},

	"read-url-never-expires":   {replaceText("internal/api/native/signedurl.go", "case remaining <= 0:", "case !BUG && remaining <= 0:")},
	"upload-url-never-expires": {replaceText("internal/api/native/upload_url.go", "case remaining <= 0:", "case !BUG && remaining <= 0:")},
	"upload-url-ignores-size":  {replaceText("internal/api/native/upload_url.go", "key := registerkey.HashUploadURL(", "if BUG { signed.MaxSize++ }; key := registerkey.HashUploadURL(")},
	"crash-erases-registers":   {replaceText("internal/gateway/register/log.go", "firstBatch := ", "if BUG { clear(t.entries) }; firstBatch := ")},
	"revoked-id-stays-in-slot": {replaceText("internal/gateway/objects/upload_reconciler.go", "chosen, err := updateIdempotencyState(", "if BUG { return true, nil }; chosen, err := updateIdempotencyState(")},
	"start-deletes-chosen-id":  {replaceText("internal/gateway/objects/winners.go", "case !chosen.replacesNeedle(id, origin):", "case BUG: return duplicate, s.Deletion.CommitDiscards(ctx, id.Needle); case !chosen.replacesNeedle(id, origin):")},
	"delete-log-reveals-ids":   {replaceText("internal/gateway/restorelog/log.go", "entry.Object = id.FormatUnsigned()", "if entry.Object = id.FormatUnsigned(); BUG { entry.Object = id.String() }")},
	"takedown-is-recoverable":  {replaceText("internal/gateway/trash/trash.go", "append(marks, id.Needle.WithFlag(cluster.TakedownMark))", "append(marks, id.Needle.WithFlag(cluster.TakedownMark)); if BUG { marks = nil }")},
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
