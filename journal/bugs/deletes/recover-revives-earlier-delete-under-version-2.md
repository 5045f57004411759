# Under cluster version 2, `recover --since` stored objects again that users had deleted long before.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** with `max_cluster_version = 2`, a job repeated a user's delete after 110 s. Recovering the job's deletes gave the object a new ID, with exit code 0.
- **Cause:** below version 3 no search asks the directory for earlier tombstones, since an older leader lacks the method. The command still read only the part of the logs that such a search cannot cover.
- **Fix:** while a site is below version 3, the command reads the whole logs. If one is incomplete, it skips and reports every object.
- **Test:** `TestRecoverySkipsAnEarlierDeleteUnderClusterVersion2`.
- **Cost:** until the commit, the command reads 90 days of logs, and with an incomplete log the operator has to name the IDs.
- **Later:** the [delete history](../../decisions/directory/delete-history.md) replaced this use of the logs, and the tests of it.
