# A store acknowledged appends to a file that had been unlinked.

Status: fixed

**Found by** a model testing the storage core.

**How it showed.** After the file of an open write replica was removed, uploads got 201 with one copy in that site, even 30 s after an audit had reported the damage.

**Cause.** Writes and syncs of an unlinked file succeed. Marking the shard as damaged did not stop its appends, and the leader counted a damaged open shard as sound.

**Fix.** The store checks the size under the file's path before and after each batch. A shard that is marked as damaged loses its claim, and the leader fences its volume.

**Tests.** `TestDamagedWriteReplicaAcknowledgesNoAppend`, `TestFenceIsNeededUntilTheLengthIsConfirmed`.

**Cost.** Two `stat` calls for each group commit.
