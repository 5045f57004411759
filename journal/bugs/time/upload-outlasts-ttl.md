# An upload got 201 after its object had expired.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** With `ttl=3` on a slow link, the 201 came about 3 s after `expires`, and the first read gave 404.

**Cause.** The expiry was checked only before each append.

**Fix.** It is checked again after the last append, and after the ID is recorded for a key, signed path or tus upload. The upload then gets 400.

**Tests.** `TestUploadThatOutlastsItsTTLIsRefused`.

**Cost.** None.
