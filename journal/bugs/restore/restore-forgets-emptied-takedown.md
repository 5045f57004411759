# A restore lost the tombstones of an emptied volume in which an object had been taken down.

Status: fixed

- **Found by** a model testing the backup, restore and upgrade tools.
- **Symptom:** After the restore, deleted and taken-down objects were served from the stores' record caches, and the audit never passed.
- **Cause:** A store kept a removed volume's tombstones only if the bitmap had no gap, and a takedown mark or upload fence makes one. It also never compared the kept entries with a new directory.
- **Fix:** Only the tombstones of needles count for the gap. When its directory has a new incarnation, each disk subscribes its emptied volumes again, 64 at a time, and reports what the directory lacks.
- **Test:** `TestTombstonesOfAnEmptiedVolumeReachARestoredDirectory`.
- **Cost:** Up to 1,024 short subscriptions per disk after a rebuild.
