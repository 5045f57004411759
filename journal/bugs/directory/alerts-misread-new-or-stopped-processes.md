# `HaystoreScrubStalled` fires on a new node, and the name table's alert is silent while all its members are stopped

Status: fixed

- **Found by:** a model reading the alert rules.
- **Cause:** no shard of a new node is due for `scrub_period`, so it verifies nothing. A stopped table reports no rows, which the rule took for a cluster without names.
- **Fix:** the first rule needs the new gauge `haystore_scrub_due_disks` above 0. The second looks for rows in the last 15 days.
- **Test:** `deploy/alerts_test.yaml`.
