# A new cluster took running nodes for restarted, and so kept duplicates

Status: fixed

- **Found by** a model testing the fixes of uploads. In 5 of 19 starts, simultaneous repeats of a key in the first 3 s left a live duplicate.
- **Cause:** a leader that had not loaded the layout stored a node's report, and then refused it. The first layout included that node, and so preceded its first reply, which is the sign of a restart. The node joined again in a second epoch, and could prove nothing about the first.
- **Fix:** a refused report is not stored.
- **Test:** `TestRefusedReportIsNotRecorded`. On real processes, 25 starts left no duplicate; without the fix, the third did.
- **Cost:** the first layout can come up to 1 s later.
