# A new leader takes flash disks for hard disks

Status: fixed

- **Found by:** a model testing fleet management. After a handover, a few data fragments went to hard disks, and parity to flash. A drain was refused once for a lack of machines.
- **Cause:** a leader learns a disk's class and space from its first heartbeat, but counts the disk as writable before that, so that uploads go on.
- **Fix:** until each responding disk has reported, for 3 s at most, only the repairs of volumes without redundancy start, and the check of a drain waits.
- **Cost:** other jobs start up to 3 s later after an election.
- **Tests:** `TestNewLeaderConvertsNothingBeforeItKnowsTheDisks`, `TestNewLeaderChecksADrainOnceItKnowsTheDisks`.
