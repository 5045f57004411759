# After an outage of both directories, a volume was rewritten for each delete

Status: fixed

**Found by** a model testing the fixes: 14 rewrites in 107 s, with an erase cycle of 49 s. [The elapsed time](wrong-clocks-destroy-unexpired.md) had caused it.

**Cause.** A job dates the trash that it keeps by the elapsed time, but the next erasure was due by the leader's clock. The same phase of the cycle stayed due for the length of the outage.

**Fix.** An erasure is due by the time that ends the trash retention.

**Test.** `TestErasureIsDueByTheTimeThatEndsTheTrash`.

**Cost.** Erasure is also late by as much as either site's time is behind the leader's clock.
