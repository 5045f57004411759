# A repeat of a keyed upload got 201 with an ID that had expired.

Status: fixed

**Found by** a model reading the code of uploads.

**How it showed.** On real processes, a repeat 4 s after an upload with `ttl=3` got 201 with the expired ID. That first upload had been acknowledged.
One that fails after its key is recorded leaves the same register until it is revoked, so its client's only 201 would name an unreadable object. That case was not staged.

**Cause.** Only the expiry of the repeat's own object [was checked](bug-upload-outlasts-ttl.md).

**Fix.** A repeat whose first object has expired gets 400 `invalid_ttl`, also on a signed path. Giving the key a new object instead would bring back content that a client had deleted.

**Test.** `TestRepeatGetsNoExpiredID`.

**Cost.** The register cannot tell the two cases apart, so the late repeat of an acknowledged upload gets 400 too.
