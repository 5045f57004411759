# No test of durability in CI met a real sync

Status: fixed

- **Found by:** a model that read the journal against the tests.
- **Symptom:** every cluster ran on a tmpfs, where a sync takes no time, so a kill or an emulated power loss rarely met unsynced writes.
- **Cause:** a dozen clusters on one disk delay each other's syncs by seconds, and then refuse uploads.
- **Fix:** `.ci/durability` repeats the tests of kills, power losses, old disks and the loss of a site on a disk, two clusters at once. The tests of time limits and `TestRandomFaults` stay on the tmpfs.
- **Cost:** about three minutes of CI.
