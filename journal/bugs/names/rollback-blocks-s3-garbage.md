# After a rollback to cluster version 4's release, deleted S3 objects stayed on the disks

Status: fixed

- **Found by:** a model testing [the fix that caused it](leader-clock-step-blocks-s3-garbage.md). No release has it.
- **Symptom:** 16 of 16 objects were live 100 s after the rollback, as long as other keys were overwritten.
- **Cause:** the new build keyed the garbage queue by row versions, which are microseconds, before the commit. The release's later rows, keyed by milliseconds, sorted before those, and its scan stops at the first row that is not due.
- **Fix:** the new key is used from cluster version 5 on.
- **Rejected:** the version divided by 1,000. A thousand writes would share a position, so a later row could block due ones.
- **Cost:** none.
- **Test:** `TestGarbageIsKeyedByMillisecondsAtClusterVersion4`.
