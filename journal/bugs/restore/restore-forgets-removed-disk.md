# After a restore, `erasure-status` ignored a removed disk that was newer than the backup.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** a node joined after the backup, died and was removed, before or after the restore. An object on its disk was `erased`.
- **Cause:** the restored directory knew only the backup's disks. A restore without any volume also did not count as one.
- **Fix:** a gateway's volume map keeps the disks that have left it, and the restore imports the disks of up to eight maps per site. A volume without a known writer counts as older than the directory.
- **Test:** `TestErasureAfterARestoreWaitsForADiskThatIsNewerThanTheBackup`, `TestDepartedDisksOutlastARewriteOfTheFile`.
- **Cost:** message fields, and two node records in the map's file for each departed disk.
