# `admin erase --wait` did not end beside thousands of other deleted objects.

Status: fixed

- **Found by:** a model testing the storage core.
- **Symptom:** 390 thumbnails stayed `pending` for 120 s, and each row advised removing a healthy node.
- **Cause:** a store read each deleted needle's header once for every requested content, and all holders shared 3 s.
- **Fix:** [links](erase-purges-equal-trash.md) replace the search. Where it remains, a store reads each header once, and the holders search concurrently for up to 15 s.
- **Test:** `TestErasePurgesOnlyTheAttemptsThatTheRecordNames`.
- **Cost:** a hung holder delays a search by 15 s.
