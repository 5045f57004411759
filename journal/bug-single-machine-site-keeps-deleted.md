# A site with one usable machine keeps deleted bytes beyond `erase_deadline`.

Status: open

- **Found by:** a model reproducing the known issues.
- **Symptom:** with one of two nodes dead, the other kept a deleted object.
- **Cause:** a shard is removed only on proof of two replicas on distinct machines of its site.
- **Fix:** none keeps removals as safe. A prototype compacted the volume to one replica on the remaining machine. On real processes that job completed, but the old file stayed beside the new one. Erasing means removing the site's only replica, and one machine cannot supply that proof. With a single witness, one fault between its inspection and the removal would leave the site no replica, where it otherwise leaves one. Overwriting in place would risk the neighbouring needles of that only replica. The dead machine's disk keeps the bytes in any case. `HaystoreErasureOverdue` covers the case, and a second machine, which uploads need too, ends it.
- **Test:** `TestSiteWithOneMachineErasesByTheDeadline`, an expected failure.
- **Cost:** none.
