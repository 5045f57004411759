# One restart beside a dead holder refuses unknown idempotency keys for 75 minutes

Status: open

**Found by** a model comparing the promises of two releases. Before cluster version 4 these uploads succeeded, and could take a second object.

**Cause.** The restarted holder may have an old log, and the other live one may have missed a value. [Their "empty" proves nothing](../../decisions/gateway/register-restarts.md) until the third answers or is removed.

**Fix.** None; no fix was built. The holders alone cannot tell an unused key from a forgotten one, so answering needs other evidence. Each needle names its register, and a substitution already builds an index of those names. It would have to cover the volumes of every gateway of both sites from the last 75 minutes, after each such restart.

**Cost.** None.

**Test.** `TestUnusedKeyIsAcceptedAfterARestartBesideASilentHolder`, expected to fail.
