# An earlier release's `directory backup` replaced a backup by one without names, tenants and keys

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** a daily job kept the old binary after the upgrade. It exited with 0, `verify` passed, and a restore had no bucket.
- **Cause:** the directory served its scan to any build, which dropped the fields that it did not know.
- **Fix:** the scan's request names the caller's newest cluster version, and the directory refuses one below the committed version. Builds for versions 3 and 4 send the same request, so the refusal starts with version 5. The files that they have already written count as incomplete.
- **Test:** `TestDirectoryRefusesTheBackupOfAnEarlierBuild`, `TestBackupThatEndsAfterAGzipMemberIsIncomplete`.
- **Cost:** a backup job fails after an upgrade until its binary is replaced.
