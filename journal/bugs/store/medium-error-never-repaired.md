# A bad sector gave `ENODATA`, which did not count as damage.

Status: fixed

**Found by** a model testing the storage core, with ext4 on a loop device.

**How it showed.** Every scrub stopped at the sector and repaired nothing, while the audit passed. After a crash the whole replica failed to open.

**Cause.** Only `EIO` counted as damage, but Linux reports a medium error to a direct read as `ENODATA`. A failed scrub also counted as a verification.

**Fix.** Every error code of a file counts as damage, unless it is known to have another cause. A failed scrub is due again after at most 10 minutes.

**Tests.** `TestScrubPatchesABadSectorWhateverItsErrorCode`, `TestScanContinuesPastUnreadableSectorAndIsRepeated`, `TestFailedScrubIsRepeatedBeforeItsPeriodEnds`.

**Cost.** None.
