# Volumes that a restore or a rollback of both sites had lost stayed unknown for good.

Status: fixed

- **Found by** models testing the restore tools, reviewing the irreversible paths, and reproducing the documented exceptions.
- **Symptom:** Objects were missing from `admin list` and never repaired, and a gateway kept acknowledging uploads into such a volume. The audit passed each time.
- **Cause:** The directory ignored a shard of an unknown volume. The restore produced such volumes in three ways: it skipped both sites' stores of one name, took a store without one of its disks for a complete answer, and forgot the stores that it had skipped.
- **Fix:** The report of a closed shard under a known key creates the volume's record, with a provisional length, and the other site's fuller record completes it if there is one. The leader fences an open shard first. Inventories and audits both find such shards, and each leader audits once after a minute. An unknown volume fails the audit. `--skip-store` takes `SITE=NAME` and refuses an ambiguous or unknown name. A refused disk, or another node at the address, fails the restore.
- **Test:** `TestOpenVolumeThatBothDirectoriesLostIsFencedAndAdopted`, `TestVolumeThatCannotBeAdoptedFailsTheAudit`, `TestAdoptedVolumeMergesWithTheOtherSitesRecord`, `TestSkippedNameSelectsOneSite`, `TestRestoreRefusesAnIncompleteListing`.
- **Cost:** One audit per election. Adoption needs cluster version 3.
