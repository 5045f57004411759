# A tus creation with an empty chunked body got 400.

Status: fixed

**Found by** a model testing the public interfaces.

**How it showed.** The request failed in the form in which some proxies forward a `POST` without `Content-Length`.

**Cause.** An unknown length counted as a body.

**Fix.** The gateway reads the body, and refuses only if it has a byte.

**Tests.** `TestTusCreationTakesOnlyAnEmptyChunkedBody`.

**Cost.** None.
