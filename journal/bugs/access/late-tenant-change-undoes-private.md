# An abandoned request makes a private tenant public again

Status: fixed

- **Found by:** a model testing tenants and access. A `PATCH` of a tenant went to a paused node and timed out. Both sites later confirmed `--private --rotate-url-secret`. The node resumed, and anonymous reads and revoked URLs got 200.
- **Cause:** the node executed the request although its client had gone, and the directory dated it on arrival.
- **Fix:** a change names the revision that it replaces, and the directory refuses it for a setting that has changed since. The command sends the revision. For a request without one, the node reads it, and then checks that the client still waits. Every other administrative change gets that check of the connection, but has no revision.
- **Cost:** one more read for each change of a tenant. A client of the admin API must not shut down its output before the answer.
- **Test:** `TestLateChangeNeverReplacesALaterOne`, `TestAbandonedChangeIsNotExecuted`.
