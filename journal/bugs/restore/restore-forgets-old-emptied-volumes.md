# A restore lost the deletes of a volume after 1,024 later volumes of its disks had been emptied.

Status: fixed

- **Found by** a model testing the backup, restore and upgrade tools.
- **Symptom:** 28 to 36 of 40 reads of deleted and erased objects gave 200 after the restore.
- **Cause:** A disk keeps only its last 1,024 emptied volumes. A repair then built empty replicas, and the record cache still had the erased records.
- **Fix:** The restore [replays the gateways' delete logs](restore-undoes-last-delete.md). A store also purges a volume's cached records with its last shard, so that such IDs answer 503 if the log is lost too.
- **Test:** `TestRecordCacheForgetsAVolumeWithItsLastShard`, `TestRestoreKeepsWhatOnlyTheGatewaysKnow`. `TestReturningStoreRepeatsTheDeletesThatARestoreLacks` failed once on a busy machine with a retryable error. It read without waiting for the mount of the shards, and waits for it instead.
- **Cost:** None.
