# At a `memory_limit` of 256 MiB, the least budgets added up to more than the limit.

Status: fixed

- **Found by** a model measuring memory.
- **Symptom:** 107 to 111% of the limit with repairs, degraded reads and 4,000 clients ([memory-limit.md](../../decisions/system/memory-limit.md)).
- **Cause:** each budget admits one transfer of the largest size, independently of the others. They added up to 336 MiB, of which one degraded read took 100 MiB.
- **Fix:** a read whose buffers exceed `decode_memory` is decoded in windows of 2 MiB, and needs 27 MiB. With 25 MiB of `read_memory`, the five configurable budgets of a node with one disk add up to 256 MiB. The largest live heap in three profiled runs of `BenchmarkMemoryLimit` fell from 317 to 244 MiB.
- **Second fix:** resident memory still exceeded the limit in 3 of 12 runs (85 to 113%), because the source reads of a repair held about 100 MiB. Jobs decode in windows too. Below 96 MiB of `decode_memory` these have 2 MiB, and no batch is read ahead. Seven further runs on a busy machine peaked at 77 to 89%.
- **Third fix:** jobs, relays and each further disk were outside that sum. All now draw on [one budget](../../decisions/system/memory-budget.md), and the least limit grows with the number of disks.
- **Test:** `TestLeastMemoryLimitHoldsEveryReserveAndTheLargestJob`, `TestConversionOfTheLargestNeedlesIsChargedAndFitsTheLeastMemory`, `TestBudgetAndCachesFitTheMemoryLimit`, `TestLargestRecordDecodesWithinTheLeastMemory`, `TestDataFragmentIsRebuiltWithinTheLeastDecodeMemory`.
- **Cost:** on a small node, fewer degraded reads run at once, and jobs do not overlap their reads with their output.
