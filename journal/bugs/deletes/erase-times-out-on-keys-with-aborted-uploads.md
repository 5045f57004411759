# `erase` timed out for many keys that had had an aborted upload

Status: fixed

- **Found by** a model testing the name table. It was a regression of the [upload groups](erased-despite-interrupted-multipart-upload.md).
- **Symptom:** with 100 ms between the sites, `admin erase` of 200 such objects exited with 1 after 240 s, and printed no row.
- **Cause:** `checkUploadGroups` checked the parts of one key after another, with about three round trips between the sites for each.
- **Fix:** it checks the parts of all keys together, and reads their confirmations in batches. That command takes 2 s.
- **Test:** `TestPartsOfAllUploadGroupsAreCheckedTogether`.
- **Cost:** none.
