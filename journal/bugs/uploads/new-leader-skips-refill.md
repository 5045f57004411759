# A node that restarted during an election could skip its refill

Status: fixed

- **Found by** a model reading the fixes of uploads. It was not shown on real processes.
- **Cause:** a leader that had not loaded the layout replied with the node's own revision. For an old `data_dir`, that made [the revision at its start](one-old-disk-forgets-registers.md) too low to count as a restart.
- **Fix:** that leader records the report and replies with an error, so the node asks again.
- **Test:** `TestLeaderWithoutALoadedLayoutRepliesWithNoRevision`.
- **Cost:** none.
