# The search for abandoned parts discarded those of a recoverable object whose holders were down

Status: fixed

- **Found by:** a model reading the [fix for an absent fragment](lost-fragment-blocks-collector.md).
- **Symptom:** a large object was deleted while its manifest was unreadable, and the manifest's holders in the writer's site stayed down. Its parts got discard marks. On real processes, the `erase` of another object of that size then purged them, and `recover` failed within `trash_retention`.
- **Cause:** the search took an unreadable deleted needle for a purged one. It asked the other site only if a live needle was unreadable too.
- **Fix:** it asks the other site for every deleted needle that it cannot read. If that fails, and a holder in its own site is absent or silent, it deletes nothing.
- **Cost:** calls to the other site for each volume with purged needles, in a search that has found abandoned parts. With an absent holder of such a volume in each site, that search waits. Beside a paused store of the other site, one search took 86 s instead of 46.
- **Second fix:** the parts were still discarded if only an absent holder had the manifest, as after a rebuild of the other site. Now an unreadable needle within `trash_retention` makes all of the search's parts trash instead. The search goes on, and only `erase` waits for their retention.
- **Not built:** waiting for every absent holder. A purged needle looks the same, so any absent holder of a volume with purged needles would [stop the search](lost-fragment-blocks-collector.md) again.
- **Tests:** `TestOtherSiteSuppliesTheTrashOfAnAbsentHolder`, `TestPurgedTrashNeedsNoAnswerFromTheOtherSite`. With the fix, the same steps on real processes recovered the object. `TestTrashThatOnlyAnAbsentHolderHasKeepsItsParts` covers the second fix.
