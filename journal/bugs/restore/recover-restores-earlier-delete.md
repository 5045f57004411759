# `recover --since` stored an object again that its user had deleted before that time.

Status: fixed

- **Found by:** a model reviewing the code.
- **Symptom:** a job had repeated the delete within the time range. With `--deleted-by`, the same held for a user's delete within the range.
- **Cause:** the log does not tell a repeat from a first delete.
- **Fix:** the selection skips and reports each object whose first tombstone precedes `--since`. That alone missed the tombstones that a merge had moved into the range. So the command also reads every gateway's log back to the start of the interval that merges can span, and with `--deleted-by` the other tokens' entries. If a log is absent or incomplete, it skips each object whose tombstone lies in that interval. It cannot see a merged delete through a removed gateway.
- **Test:** `TestRecoverySkipsAnObjectThatWasDeletedEarlier`, `TestRecoverySkipsEarlierDeletesWhoseTombstonesWereMerged`, `TestRecoveryByTokenSkipsAnObjectThatAnotherTokenDeletedToo`. The second replaces an expected failure that required exact times from the directory, whose merges must stay the same in all builds.
- **Cost:** a call of the directory for each page of a log. The command receives all deletes of that interval, and with `--deleted-by` those of the whole range. With `--only-site` it fails for a gateway of either site.
