# The Python example gave up when HAProxy refused a large upload

Status: fixed

**Found by** a model testing the clients, with 12 MiB during a cut.

**Cause.** HAProxy closes the connection after its own 503, without reading the body. `urllib` then reports the failed write, and both examples repeated only 429 and 503.

**Fix.** They repeat a request whose connection failed, and send an `Idempotency-Key` so that this is safe. HAProxy's behaviour is unchanged.

**Test.** `TestExamplesRun`.

**Cost.** The examples' uploads have the latency of a key.
