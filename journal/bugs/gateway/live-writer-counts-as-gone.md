# A gateway that the directory could not call failed every upload, and reported ready

Status: fixed

**Found by** a model testing the directory, with a one-way partition.

**Cause.** Its node was down by the leader's probes, so the leader took its process for gone and fenced each volume that it had just allocated.

**Fix.** A writer is gone only if it is down and sends no heartbeats, or is replaced or removed.

**Test.** `TestWriterThatOnlyCannotBeCalledKeepsItsVolumes`.

**Cost.** That gateway's abandoned parts wait until it can be called.
