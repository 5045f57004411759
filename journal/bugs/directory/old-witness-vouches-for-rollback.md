# A node that had long been cut off vouched for an isolated site on old disks

Status: narrowed

- **Found by:** a model reading the journal, and shown by another on real processes. A node was cut off, the other machines of its site were snapshotted, and an object was deleted. When those returned to their snapshots behind a cut link, the site served the object.
- **Cause:** a witness's status had no age limit. The same held for directory members and for the name table.
- **Fix:** it ends a minute after the process last followed its directory. A member renews it with a read barrier every 5 s.
- **What remains:** the cut, the snapshots, the delete and the rollback all fit into that minute. The witness then sees the same as after a short power loss of the other machines. Its last mark is the snapshots' version in both, so only a refusal in both would be right. That would need an operator after every restart of a directory during a cut.
- **Why it does not answer 503:** the refusal would have to cover every restart of three members during a cut, such as a rack's power loss, although their disks are current. All reads of that site would then stop, which P4 forbids.
- **Rejected, and not built:**
  - A majority of witnesses. It stops a site after most partial power losses during a cut, and still fails if the members are cut off from all their nodes.
  - Only witnesses that saw the link down before they lost the directory. One power loss often takes the members and the link together.
  - Acknowledging a delete only once every witness has its mark or has expired. That is exact, but each node that dies would stop deletes for a minute.
- **Cost:** a directory that is down for [over 40 s](member-witness-expires-early.md) while the other site is unreachable may need `confirm-disks`, even if its nodes kept running. The simulator's `isolated-restart` now confirms after such an outage.
- **Tests:** `TestNodeWithoutItsDirectoryStopsBeingAWitness`, `TestMemberWithoutAQuorumStopsBeingAWitness`. `TestRecentlyCutOffWitnessVouchesForNoRollback` is expected to fail.
