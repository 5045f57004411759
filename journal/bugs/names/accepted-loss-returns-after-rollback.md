# After `accept-name-loss`, the rollback of one site stopped S3 writes again

Status: fixed

**Found by** a model testing the name table, once, and reproduced by one testing the storage core.

**How it showed.** Both directories were rolled back, and the loss was accepted while one site's syncs were slow. After a rollback of the other site alone, its writes asked for `accept-name-loss` again.

**Cause.** Each site wrote an acceptance under the same key, without a lock. An import stored the peer's older one over a newer one that was being committed. No row had the group's highest version any more, so no merge reached it.

**Fix.** The acceptance holds the group's lock, which excludes imports.

**Cost.** None.

**Test.** `TestConcurrentAcceptancesOutlastTheRollbackOfOneSite`.
