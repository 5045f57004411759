# A restore destroyed acknowledged S3 objects after a rollback that nothing had revealed

Status: fixed

- **Found by** a model testing [the refusal of abandoned writes](restore-revives-abandoned-s3-writes.md).
- **Symptom:** overwrites got 503 during an outage of site b, and site a took a backup. Its members then started from a snapshot of the outage's start, and no client wrote. After the loss of both directories, the restore exited with 0, and 6 of 16 keys lost their acknowledged objects.
- **Cause:** such a rollback leaves neither a new key nor a later logged write. The gateways canceled the pending writes and discarded their objects. The restored rows bound those objects, and their garbage rows deleted the acknowledged ones.
- **Fix:** the restore needs `--accept-incomplete` if an unconfirmed row that no name log has binds an object for which a store has a tombstone.
- **Wrong guess:** that the delete logs have the discards. Only the directories and the stores do.
- **What that missed:** a gateway queues a discard for about a second, or until the directories commit it. If both were lost before any of the discards had reached a store, the restore passed, and the gateway then sent its queued ones.
- **Second fix:** each gateway gives the restore its queued discards, which count like the stores' tombstones. A gateway of cluster version 5 gives none.
- **Third fix:** `--accept-incomplete` no longer deletes the acknowledged objects. A restored row of the garbage queue stays while its key binds a discarded object, and the gateway logs both needles.
  The key has no readable object until it is written again, which also releases the row. Rows that a build of cluster version 5 has queued do not name their key, so they lack this guard.
- **Rejected, from reading only:** `ListOrphanVolumes` names the volumes of queued discards, but not the needles, so other failed uploads of the outage would make an ordinary restore refuse.
- **Not tried:** a gateway could repeat the cancellation before each attempt at the discard. A restored table answers that the outcome is lost, so the object would stay. That helps no discard that is already committed.
- **Cost:** if the backup has such rows, the restore reads the file once more, and lists the stores again. It also refuses if the object of such a row was taken down. Each restored row of garbage costs one lookup in the directory.
- **Tests:** `TestRestoreRefusesAnUnconfirmedWriteWhoseObjectIsDiscarded`, `TestRestoreAcceptsAnUnconfirmedWriteWhoseReplacedObjectIsDeleted`, `TestRestoreRefusesACanceledWriteWhoseDiscardHasReachedNoStore`, `TestRestoredGarbageStaysWhileItsSuccessorIsDiscarded`.
