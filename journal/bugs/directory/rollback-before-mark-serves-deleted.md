# A rolled-back site served a deleted object while the other site answered but had no leader.

Status: fixed

- **Found by** a model reproducing the documented exceptions on real processes.
- **Symptom:** The object was served 61 s after its delete, with a working link.
- **Cause:** The other site commits the mark of a confirmation up to 5 s after the 204. Its leader had died before that, and only a leader pushes the outbox again.
- **Fix:** Until the mark is committed, the tombstone is in the outbox of a majority. A member reads the outboxes and marks of a majority of the other site's members, or of all that answer, and commits the tombstones that it lacks before its first grant. It repeats that every 10 s while that site has no leader. Committing the mark before the 204 would have cost every delete a commit, and reached the same members. If all of those are dead, [no witness is left](isolated-rollback-serves-deleted.md).
- **Test:** `TestRolledBackDirectoryReadsTheOutboxOfALeaderlessSite`.
- **Cost:** Two new calls. A member's first grant comes a round trip later, or 5 s later if most, but not all, of the other site's members are silent.
