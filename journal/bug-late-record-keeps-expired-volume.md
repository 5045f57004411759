# A volume that expires during a directory's rebuild can stay on that site's disks

Status: open

**Found by** the simulator, in one of 459 seeds, with `lost-directory` and `slow-link`. It was not staged on real processes.

**Cause.** The rebuilt directory imported the volume, cast the second vote, and dropped it before any store had reported a shard. An older record then arrived from the other site.
A summary has no expiry, so that record's minimum length raised the length again, and the needles counted as live. Reads go by the expiry in the ID, and are unaffected.

**Fix.** None yet. The merge could ignore the minimum length for such a summary. That changes the result of a replicated command, so members of `69aad90` would diverge from newer ones.

**Test.** Expected to fail: `TestLateSyncRecordLeavesADroppedVolumeExpired`.
