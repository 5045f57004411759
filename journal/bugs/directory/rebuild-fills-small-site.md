# Old data filled a small rebuilt site, and both sites then refused uploads.

Status: fixed

- **Found by:** a model in a drill.
- **Symptom:** with disks for half of the data, the copying took all usable space, and 0 of 80 uploads succeeded.
- **Cause:** a volume without shards had a size of zero, and counted as a repair without redundancy, which may take all space.
- **Fix:** a [resync](../../decisions/directory/resync.md) gets the sizes from the other site, and leaves a reserve. The same drill stops at 43 to 47%, with 80 of 80 uploads.
- **Test:** `TestJobsLeaveTheReserveOfUploads`, `TestResyncIntoASmallSiteCopiesTheNewestMonthAndLeavesThreeWeeks`.
- **Cost:** the oldest volumes stay in one site until nodes are added.
