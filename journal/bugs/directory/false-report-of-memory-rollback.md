# A directory logs "resumed from a snapshot of its memory" without a snapshot

Status: fixed

- **Found by:** a model testing the storage core, once, as both leaders were killed. Its logs were not kept, so the cause comes from reading and from the test.
- **Cause:** a writer discards a losing attempt before it reports a count that covers it. Pushes to the other site are concurrent, so the count can arrive there first. A store's report of the attempt then looked like that of a rolled-back writer. The tombstone still arrived.
- **Fix:** a count leads to this error only in the writer's site. A store's differing header still does in both. The attempt's outcome is unchanged.
- **Cost:** none.
- **Test:** `TestCountThatOvertakesATombstoneIsNotLoggedAsARollback`.
