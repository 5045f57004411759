# The feed skipped a replayed delete without a 410.

Status: fixed

- **Found by:** a model testing tenants and the feed.
- **Symptom:** a gateway that a restore had skipped replayed its delete log. The object was gone, but the feed had neither its ID nor a gap.
- **Cause:** the replay sent a request without IDs, which added no record and marked no loss.
- **Fix:** the replay sends its tombstones as a store does: if one is new, the feed reports a gap.
- **Test:** `TestReplayedDeleteCountsAsALostRecord`.
- **Cost:** consumers purge everything once more.
