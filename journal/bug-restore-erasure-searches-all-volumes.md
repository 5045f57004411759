# After a restore, `erasure-status` searches every volume for an object that is newer than the backup.

Status: open

- **Found by:** a model reading the code. A test of the directory shows the list; no large site was run.
- **Symptom:** the check asks both sites about one volume after another, and fails after two minutes. Over a 60 ms link that allows at most 2,000 volumes. It gives no wrong answer, and the bytes are erased as usual.
- **Cause:** an adopted volume has no writer and no time of creation, and an import dates every seal to itself. So any volume may have a duplicate or a part.
- **Fix:** none was built. Shards would have to store their writer, or backups the times of the seals. A guess at either could give a wrong `erased`.
- **Test:** `TestErasureAfterARestoreSkipsVolumesSealedLongBeforeTheBackup`, an expected failure.
- **Cost:** none.
