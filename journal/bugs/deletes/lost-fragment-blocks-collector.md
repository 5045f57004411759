# One absent data fragment stopped the search for abandoned parts

Status: fixed

- **Found by:** a model testing a full site, where the search kept failing with "needle is unreadable" after the loss of a node.
- **Cause:** a store examines only the needles that it holds, and decodes none. The search of a writer's volumes therefore waited for the repair of every data fragment, which in a full site can outlast `erase_deadline`.
- **Fix:** from cluster version 5 on, the leader asks the other site's stores for the needles that no holder in its own site has examined. It then searches the trash there too, and deletes nothing if that fails, because the parts of a recoverable manifest must not be discarded.
- **Cost:** a store accepts `ScanParts` from the other site's directory. Earlier builds deny it, and the search then waits as before.
- **Test:** `TestOtherSiteSuppliesTheManifestsOfALostFragment`. On real processes, with a stripe's holder down, two abandoned parts stayed before the fix and were deleted after it.
