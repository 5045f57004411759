# Hung handlers had no bound across connections

Status: fixed

**Found by** a model reviewing the code. One attempt with frozen disks on real processes did not reproduce it.

**Cause.** The limit of 1,024 handlers applied to one connection, and each new connection could leave as many again.

**Fix.** A server counts, by method, the handlers that outlive their call by 3 s, and refuses a method that has 1,024. Reads on pooled connections are bounded by `max_pending_reads`.

**Test.** `TestHungHandlersAreBoundedOverAllConnections`.

**Cost.** At the limit, that method is refused for the node's healthy disks too.
