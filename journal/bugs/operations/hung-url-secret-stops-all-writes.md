# A hung `url_secret_file` that all gateways shared stopped all writes through HAProxy

Status: fixed

**Found by** a model testing the fixes.

**Cause.** [An earlier fix](hung-secret-blocks-revocation.md) withdrew a gateway from uploads for that file too, although writes with a token do not need it.

**Fix.** Only `token_file` withdraws a gateway. On real processes, 50 of 50 uploads with a token got 201 instead of 503.

**Test.** `TestURLSecretIOErrorDoesNotWithdrawFromUploads`.

**Cost.** A gateway that alone cannot read its URL secret stays in the pool, and answers signed uploads with 503.
