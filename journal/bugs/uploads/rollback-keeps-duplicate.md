# A duplicate outlives its winner's delete after a rollback or rebuild of one directory

Status: open

- **Found by** a model checking recorded requests, once in 149,451. Three concurrent uploads had one key, and one disconnected. Their site's directory was then rolled back. Both sites served the duplicate 119 s after the delete of the acknowledged ID.
- **Cause:** the records of undecided needles and of duplicates exist only in the writer's site. The volume's settled count reaches the other site, and returns with the import, so nothing examines the needle again.
  The test shows that for a rebuild. That the recorded run had this cause is inferred: it was not minimized.
- **Effect:** nobody has the duplicate's ID from a response. Its content link does reach the other site, so `erasure-status` stays `pending` and names it.
- **Not tried:** sending both records through the outbox. Alternatively, an import could read the origins of the linked needles from their headers again, which helps only while their registers live.
- **Test:** `TestDuplicateFollowsItsWinnerAfterItsDirectoryHasLostState` is expected to fail.
