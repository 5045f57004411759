# The collector trusted a provisional length, and deleted the parts of a manifest that a disk brought back later.

Status: fixed

**Found by** a model reproducing the known issues on real processes.

**How it showed.** All four holders started from snapshots between an object's part and its manifest, or three did while the fourth had a new disk. The object stayed
unreadable after the current disks had returned, and the audit passed.

**Cause.** To the directories, that looked like a power loss before the manifest, whose parts must be erased. Only a wait of half `erase_deadline` for a replaced disk guarded it, and
a second model showed that the wait ended when that disk registered, before its inventory.

**Fix.** The writer commits a minimum length that covers the manifest in both directories before it acknowledges. The two cases then differ: a rolled-back manifest is a missing needle, which
fails the audit and stops the search, and the parts of a power loss are collected without any wait. Where no minimum length is trusted, the collector keeps the unnamed parts and raises
its alert until `admin compact --all --force`. Doing that for every provisional length would have needed an operator after each power loss.

**Tests.** `TestProvisionalLengthCountsOnlyIfManifestsAreCommitted`, `TestManifestIsCommittedBeforeItsAcknowledgement`.
`TestPartsOutlastTheReplacementOfTheOnlyDiskWithTheirManifest` expected a passing audit while the manifest was on no disk; it expects the alarm instead.

**Cost.** An upload above 16 MiB takes one more round trip and a commit in each site, and fails after 30 s without a directory majority. Cluster version 3 adds a call, a command and two fields.
