# With five open volumes on one store, its pause failed uploads

Status: fixed

**Found by** a model testing the fixes. In a site of three nodes, uploads waited for 18 s, and 6 to 8% got 503.

**Cause.** Earlier short faults had filled the gateway's pool, so it opened no volume without the paused store.

**Fix.** After a stall of a second, a full pool without a timely volume closes an idle one.

**Test.** `TestFullPoolReplacesAnIdleVolumeOfAPausedStore`.

**Cost.** A small volume every 5 s while such a stall lasts.
