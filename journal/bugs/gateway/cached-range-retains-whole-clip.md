# Slow readers of ranges kept whole evicted clips in memory.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** 159% of `memory_limit` with 105 slow players.
- **Cause:** a range from the gateway's cache referenced the whole needle, but was charged for its own bytes.
- **Fix:** a range is copied out of the entry. Charging evicted entries to the cache would let paused players disable it.
- **Test:** `TestReaderOfARangeDoesNotRetainTheEvictedNeedle`.
- **Cost:** one copy of each range that the cache serves.
