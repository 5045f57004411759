# At a `memory_limit` of 256 MiB, the least budgets add up to more than the limit.

Status: open

- **Found by** a model measuring memory.
- **Symptom:** 107 to 111% of the limit with repairs, degraded reads and 4,000 clients ([memory-limit.md](memory-limit.md)).
- **Cause:** each budget admits one transfer of the largest size, independently of the others.
- **Fix:** none. It needs one budget that the gateway, the store and the jobs share, which was not attempted. The load was not measured again.
- **Test:** `TestKnownBugLeastBudgetsExceedTheLeastMemoryLimit`, expected to fail.
- **Cost:** none.
