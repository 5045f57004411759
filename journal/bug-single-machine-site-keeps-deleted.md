# A site with one usable machine keeps deleted bytes beyond `erase_deadline`.

Status: open

- **Found by:** a model reproducing the known issues.
- **Symptom:** with one of two nodes dead, the other kept a deleted object.
- **Cause:** a shard is removed only on proof of two replicas on distinct machines of its site.
- **Fix:** none was built. It would have to weaken that proof, and replace the last replica of a site in order to meet a deadline. `HaystoreErasureOverdue` covers the case.
- **Test:** `TestSiteWithOneMachineErasesByTheDeadline`, an expected failure.
- **Cost:** none.
