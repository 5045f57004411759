# Under version 2, a gateway that started during a cut held tus requests for 10 s

Status: fixed

**Found by** a model testing [the fix that caused it](site-rollback-to-version-2-forgets-registers.md). `HEAD`, `PATCH` and `DELETE` got 503 after 10 s.

**Cause.** The wait for the first layout ends at a link outage, but nothing on that path started the idle link monitor.

**Fix.** The wait starts the probes. In the rerun, each request got 503 after 1.0 s. Another lasting upload problem still causes the whole wait.

**Test.** `TestWaitForTheFirstLayoutDetectsALinkOutage`.

**Cost.** None.
