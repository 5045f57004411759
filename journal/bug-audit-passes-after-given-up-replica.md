# `remove-node` gave up the only current write replica without `--force`, and the audit then passed.

Status: narrowed

**Found by** a model reproducing the known issues on real processes.

**How it showed.** Three holders of an open volume started from snapshots, and the fourth was removed. 20 of 20 new objects were unreadable, and both commands exited with 0.

**Cause.** The check of a removal considered only the needles below the provisional length.

**Fix.** `remove-node` and `remove-disk` need `--force` while a volume's length awaits that replica. The [minimum length](bug-corrupt-last-needle-raises-no-alarm.md) raises the alarm after any other way of giving it up.

**What remains.** If all four write replicas are rolled back or given up, the objects since the last minimum length vanish without an alarm. Nothing that remains then differs from a crash before their upload.

**Tests.** `TestVolumeKeepsItsRedundancyUntilAnAbsentWriteReplicaIsAbandoned` and `TestDeadMachineAfterRestartOfEveryProcess` were changed to expect the refusal before they force the removal. `TestAuditFailsAfterAllWriteReplicasLoseTheLastSeconds` is expected to fail.

**Cost.** A node that dies in a power loss of all four holders needs `--force` or `accept-loss` to be removed.
