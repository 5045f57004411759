# An S3 write can run twice if its home group is rebuilt during the call

Status: fixed

**Found by** the simulator, after the name log had changed the timing of a seed.

**How it showed.** A conditional delete took effect, its home directory was lost, and the delete was answered with "not found". A PUT could likewise have undone a later write.

**Cause.** A client repeats a write under a new base only if no earlier attempt can have run. But the transport repeats a call whose connection breaks,
so the client saw only the new process's "not the leader", which it took for a refusal of the first attempt.

**Fix.** The transport never repeats `WriteTable`. The client does, and knows that the outcome is unknown.

**Cost.** A write that meets a stale connection goes to the other members first, and gets 503 if the group was also rebuilt or rolled back.

**Tests.** `TestWriteOfANameIsNotRepeatedAfterItsConnectionBreaks`, and `TestSimulatedClusterKeepsItsPromises`.
