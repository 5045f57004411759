# Tests on clusters began before the name table had started

Status: fixed

- **Found by:** CI, which refused a commit that had passed the same run before.
- **Symptom:** in `TestRunbookRecoverDirectory`, the backup from a stopped member's disk was incomplete: its table had not merged the other site's.
- **Cause:** the harness waited only until the gateways knew the cluster version. The tables start and merge after that commit, and the test stopped its member within a second. The refusal was right.
- **Fix:** `StartCluster` also waits until every member serves names. No assertion changed.
- **Cost:** a second or two for each test on a cluster.
- **Test:** a backup of a member that is stopped right after `StartCluster` failed in 8 of 20 runs on a busy machine without the wait, and in none of 20 with it.
