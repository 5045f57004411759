# `erasure-status` said `erased` while only stopped stores had a crashed gateway's append of the content.

Status: fixed

- **Found by:** a model reading the code.
- **Symptom:** a gateway and its relay died during an append. An object with that content stayed `erased` until one of them returned, and was `pending` then.
- **Cause:** no running process knows of the append, and the check took that silence for absence.
- **Fix:** each site records the write replicas of a volume that may have unfinished appends, until their stores have been examined or their disks destroyed.
  That was first rejected, because a large site always has a stopped store. But only a later upload can be a repeat. So each object waits for a fixed set of disks, and every erasure is confirmed in the end.
- **Cost:** while a crashed node stays down, no object that was uploaded since is `erased`. Each fenced volume takes four more calls in each site.
- **Test:** `TestAppendOnlyOnStoppedStoresKeepsItsRepeatPending`, `TestStoppedStoresOfARecoveredVolumeBlockErasure`, `TestUnexaminedVolumeBlocksOnlyLaterUploads`.

A failure of `TestPartsOfAFailedUploadKeepItsRepeatPending` looked like this bug: `erased` in 8 of 12 runs on three busy cores. It was the test's own. It killed the gateway as soon as one file had the part's first bytes,
and the stores then purged the unfinished part. No data file of those runs exceeded 12 KiB. The test now waits until all four replicas have the whole part.
