# An upload with `object_ttl` never expired

Status: fixed

**Found by** a model reviewing the product.

**Cause.** `object_ttl` is the name on `/v1/upload-urls`, and an upload ignored it as an unknown parameter.

**Fix.** It gets 400. Accepting it as an alias would leave `ttl` with two meanings and no hint.

**Test.** `TestUploadWithObjectTTLIsRefused`, whose first assertion failed without the fix.
