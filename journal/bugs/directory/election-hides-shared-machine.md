# After an election, the audit passes with both replicas on one machine

Status: fixed

- **Found by:** a model testing fleet management. After a corrected `machine` label and a restart of the leader, `admin audit` exited with 0 and `status` said `safe`, until the sweep reached the volume.
- **Cause:** an audit examines the leader's own findings, the disks without evidence and the pending-work index. That index could not see machines, so only the old leader's memory had the volume. `safe-to-restart` skipped it too.
- **Fix:** from cluster version 5, every write of a volume's record derives `SharesMachine`, which keeps the volume in the index. The command that registers a new label or a moved disk updates the volumes of those disks, so there is no moment at which the record lags.
  A volume that shared a machine before the commit gets the flag when it is next examined.
- **Rejected:** a scan of all disks by each new leader. It needs no format, but every audit after an election would wait for it.
- **Cost:** one field, a lookup of each holder's node in a command, and one pass over a moved disk's volumes inside its registration.
- **Tests:** `TestVolumeOnOneMachineIsInThePendingWorkIndex`, `TestSharedMachineOfAnEarlierVersionIsRecorded`.
