# A rollback to before the other site's rebuild under cluster version 4 stops S3

Status: closed without a fix. It needs disks from before a rebuild under version 4, which the upgrade to version 6 says to discard.

- **Found by** a model reading the [fix for rebuilt sites](rebuilt-site-misses-returned-names.md), whose cost it is.
- **Symptom:** site a's directory was rebuilt under `45d35b1d`, and site b's members then returned to a snapshot from before that. With the new build in site b or in both, all 16 reads got 503 until `admin accept-name-loss`, after which every key was served. With `45d35b1d` in both, site b merged by itself.
- **Cause:** site b presents a mark of site a's predecessor. A merge under version 4 stores no covered marks, so site a takes it for a loss of its own. The release skipped such marks, by the field `SenderOrigin`, which new builds do not send.
- **Why it stays:** site a gets the same mark, and has the same state, if it has merged from old disks of site b and the current ones return. Skipping the mark then gave 404 for acknowledged keys, and served deleted ones. Sending `SenderOrigin` again would bring that back for a leader of the release.
- **Test:** `TestRollbackToBeforeTheOtherSitesRebuildUnderVersion4IsNoLoss` was expected to fail. It is removed, because the table no longer runs under version 4.
