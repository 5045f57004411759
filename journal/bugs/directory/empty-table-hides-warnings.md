# `status` gave no warning about the name table if the leader's own table was empty

Status: fixed

- **Found by:** a model reading the runbook for replacing directory members, which waits for those warnings to end.
- **Cause:** an unused table gives no warnings, and the leader judged that by its own rows. It has none while its member of the table catches up or has stopped.
- **Fix:** such a leader asks the other members, and warns from a table that has rows. A member of its own that has stopped always gives a warning.
- **Cost:** in a cluster without names, each `status` calls the other members once more, concurrently with the audit.
- **Test:** `TestLeaderWithAnEmptyTableWarnsFromTheTablesOfOthers`. The bug was not staged on real processes.
