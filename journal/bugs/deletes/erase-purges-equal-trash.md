# `admin erase` destroyed the trash of another object with the same content.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** two users uploaded one file through a gateway that had hedged between their volumes. Erasing one object purged the other, and `recover` refused it.
- **Cause:** `erase` marked every deleted needle that its searches matched by checksum, every deleted member of the content group, and every deleted part of the same gateway process.
- **Fix:** `erase` reads the object's record, and commits links to the attempts and parts that it names. A mere match gets an erase mark only if it was discarded, was taken down or is past the retention. Otherwise the row stays `pending`.
- **Limit:** a part that an upload replaced is linked only by gateways with this fix. An earlier one leaves with its volume's next purge, and `erased` does not wait for it.
- **During the upgrade:** a gateway of `45d35b1d` still has the bug. With every other process upgraded, an `erase` through one purged 8 of 20 equal objects, and none of 40 others. Through a new gateway all 60 stayed recoverable, also with old directories. Those do not say that records name their attempts, so 8 of 40 erasures stayed `pending`.
- **Test:** `TestErasePurgesOnlyTheAttemptsThatTheRecordNames`, `TestEraseWithoutTheRecordKeepsEqualTrash`, `TestEraseKeepsTheTrashOfAPossiblyAcknowledgedUpload`, `TestEraseFollowsOnlyThePartsOfItsObjectWhileAHolderIsStopped`.
- **Cost:** `erase` reads one header for each needle. The directories keep a link for each erased part and attempt, and a discard mark for each discard. An object whose record is already purged can stay `pending` for `trash_retention`.
