# During a cut, reads of IDs with an unknown key kept other reads out of a busy gateway

Status: fixed

**Found by** a model testing the fixes. At 800 such reads a second on a busy machine, one of 150 live reads got 503.

**Cause.** Each waited up to 1.4 s for the other site's directory, and held a unit of the CPU limiter meanwhile. Under load, that limiter can shrink to 16 units.

**Fix.** Such a read holds no unit while it waits. With CPU time to spare, 1,000 a second failed no live read even before the fix. With the whole cluster on one shared core and 2,000 a second,
0 and 94 of 200 live reads failed before it, and 0 and 3 after it. That core was overloaded, so the runs are weak evidence.

**Test.** `TestReadHoldsNoCPUUnitWhileItWaitsForAKey`.

**Cost.** Each read parses its ID twice.
