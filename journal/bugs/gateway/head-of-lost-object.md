# `HEAD` answered 200 for an object that every replica had lost.

Status: fixed

**Found by** a model testing the gateway.

**How it showed.** After all four files were truncated, `GET` gave 503 and `HEAD` 200.

**Cause.** A read of no bytes checked only the lease and the tombstone.

**Fix.** It also needs the needle in the index of a replica, a data fragment or a parity fragment. It still reads no content, and so finds no corruption.

**Test.** `TestProbeFailsForANeedleThatNoIndexHas`.

**Cost.** One lookup in memory. A parity holder may have to load its indexes.
