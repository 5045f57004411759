# Metadata that was not UTF-8 made a tus upload answer 503 for good.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** With a Latin-1 byte in `filetype`, the creation got 201, and every later request 503.

**Cause.** The state's CBOR encoder wrote such strings, and its decoder refused them.

**Fix.** The decoder accepts any bytes, as a plain upload's `Content-Type` does.

**Tests.** `TestTusMetadataNeedNotBeUTF8`.

**Cost.** None.
