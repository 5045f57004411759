# A `PATCH` that stalled before its first byte got 408, after which tus clients give up.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** tus-js-client resumed only if part of the body had arrived.

**Cause.** The HTTP server waits for the first byte before it calls the handler, which had the translation to 503.

**Fix.** The connection records that its request is tus, and the server's error handler translates too.

**Tests.** `TestTusStallBeforeTheBodyIsRetryable`.

**Cost.** None.
