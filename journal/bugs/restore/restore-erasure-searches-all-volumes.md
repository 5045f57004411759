# After a restore, `erasure-status` searches every volume for an object that is newer than the backup.

Status: fixed

- **Found by:** a model reading the code. A test of the directory shows the list; no large site was run.
- **Symptom:** the check asked both sites about one volume after another, and fails after two minutes. Over a 60 ms link that allowed at most 2,000 volumes. It gives no wrong answer, and the bytes are erased as usual.
- **Cause:** an adopted volume has no writer and no time of creation, and an import dates every seal to itself. So any volume may have a duplicate or a part.
- **Fix:** superblocks have their writer's ID, so only its volumes are searched, up to 128 at once. A volume from before cluster version 4 lacks it, so a backup must follow the upgrade.
- **Rejected:** a bound from `max_open_duration`. A directory outage breaks it, which could give a wrong `erased`.
- **Tests:** `TestErasureCheckSearchesVolumesConcurrently`, `TestErasureAfterARestoreSearchesOnlyTheVolumesOfTheWriter`.
- **Cost:** up to 128 concurrent calls to each leader from a gateway that checks erasures.
