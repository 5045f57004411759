# A key without the scope `delete` got 403 when it repeated a PutObject after a 503

Status: fixed

**Found by** a model testing clients during link cuts. The object was stored, and the application recorded a failure.

**Cause.** Such a key may not replace an object, and the repeat met its own first attempt.

**Fix.** A PutObject or CopyObject succeeds without a write if the key's object is less than an hour old, and has the same size, MD5, CRC32C and stored headers.

**Cost.** Within that hour, such a key can confirm a guess of an object's whole content.

**Test.** `TestS3API/scopes`.
