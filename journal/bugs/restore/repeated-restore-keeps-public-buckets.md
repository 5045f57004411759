# A repeated restore reports buckets as private, and leaves them public

Status: fixed

**Found by** a model testing the restore.

**How it showed.** A restore with `--keep-public-buckets` was interrupted, and repeated without the flag. It reported 12 buckets as private, and all served anonymous reads.

**Cause.** Making a bucket private changes its row but not its version, so the table kept the first run's row.

**Fix.** The flag is part of the mark that identifies the import, so the second run is refused like one of another file.

**Cost.** Changing the flag after an interruption needs a new bootstrap.

**Test.** `TestInterruptedRestoreDoesNotContinueWithAnotherChoiceOfPublicBuckets`.
