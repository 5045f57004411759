# Uploads got 201 but lost their stored headers after a restart or during a rebuild

Status: fixed

**Found by** several models, in load tests with restarts and directory rebuilds. Gzip bytes were served without `Content-Encoding` for good.

**Cause.** One flag meant both "cluster version 3" and "no heartbeat yet", and each heartbeat overwrote it. A rebuilt directory reports version 3 until its import. While the flag was clear, an upload dropped its headers.

**Fix.** Headers are never dropped: while the flag is clear, such an upload waits during the gateway's first 5 s, and otherwise gets 503. The version never falls. Validation, a needle's origin and the checksum of a key's headers no longer depend on it. Reads have `Last-Modified` before the first heartbeat too.

**Considered.** A third state, which keeps dropping headers at version 3. A gateway that restarts during a rebuild, and a new cluster, are told version 3 too.

**Cost.** A cluster that is still at version 3 refuses stored headers with 503, and forms with 415, at its upgraded gateways. Until its first heartbeat, such a gateway can also take `Last-Modified` from a header that an old store has not verified, and its reads through an old gateway of the other site fail with 503.

**Test.** `TestStoredHeadersAreNeverDropped`.
