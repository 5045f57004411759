# A volume that expired during a directory's rebuild or rollback stayed on that site's disks

Status: fixed

**Found by** the simulator, in one of 459 seeds, with `lost-directory` and `slow-link`. A model testing the fixes then showed it on real processes, also after a rollback.

**Cause.** The rebuilt directory imported the volume, cast the second vote, and dropped it before any store had reported a shard. An older record then arrived from the other site.
A summary has no expiry, so that record's minimum length raised the length again, and the needles counted as live. Reads go by the expiry in the ID, and are unaffected.

A rolled-back directory had the older record itself, and the other site, which had only the summary, never voted again.

**Fix.** Before it proposes an import, the leader clears the minimum length of such a late record, and takes the empty summary of an expiring volume for its sender's vote.
A change of the merge would have made members of `69aad90` diverge from newer ones. Volumes that were revived before the fix stay.

**Test.** `TestOlderRecordDoesNotReviveAnExpiredVolumeThatASiteHasDropped`. It replaces an expected failure that tested the merge alone.

**Cost.** One read of the state for each such imported record.
