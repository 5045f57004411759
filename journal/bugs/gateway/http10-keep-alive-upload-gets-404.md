# An HTTP/1.0 upload on a reused connection got 404

Status: fixed

**Found by** a model testing the gateway with raw connections. Every upload after the first failed if its body followed its header. An unknown `Expect` had the same effect.

**Cause.** A connection frees the parsed fields before each read until its header is accepted. Without `Expect: 100-continue` in HTTP/1.1, fasthttp reads the first byte of the body before that.

**Fix.** Every request with a length takes the path of the added expectation. It counts as HTTP/1.1 only for that step.

**Cost.** A refusal before the body closes an HTTP/1.0 connection, as it does in HTTP/1.1.

**Test.** `TestReusedConnectionKeepsTheHeaderUntilTheBodyArrives`.
