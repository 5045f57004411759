# After a restore, `erasure-status` searches every volume for an object that is newer than the backup.

Status: narrowed

- **Found by:** a model reading the code. A test of the directory shows the list; no large site was run.
- **Symptom:** the check asked both sites about one volume after another, and fails after two minutes. Over a 60 ms link that allowed at most 2,000 volumes. It gives no wrong answer, and the bytes are erased as usual.
- **Cause:** an adopted volume has no writer and no time of creation, and an import dates every seal to itself. So any volume may have a duplicate or a part.
- **Fix:** a gateway searches up to 128 volumes at once.
- **Open:** the list is as long as before, so a site of millions of volumes still times out. Shards would have to store their writer, or records the times of their seals, which needs a new format. A bound from `max_open_duration` was rejected: a directory outage breaks it, which could give a wrong `erased`.
- **Test:** `TestErasureCheckSearchesVolumesConcurrently`. `TestErasureAfterARestoreSkipsVolumesSealedLongBeforeTheBackup` is an expected failure.
- **Cost:** up to 128 concurrent calls to each leader from a gateway that checks erasures.
