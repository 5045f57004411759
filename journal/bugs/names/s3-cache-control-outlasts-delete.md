# A stored Cache-Control let caches serve a deleted S3 object for a year

Status: fixed

**Found by** a model reviewing the journal.

**How it showed.** An object stored with `max-age=31536000` was served with it to anonymous readers, although the tenant's cache lifetime was 10 s. The feed of deletes omits S3 keys, so nothing purged it.

**Cause.** The stored header replaced the tenant's lifetime.

**Fix.** Public and presigned reads limit `max-age` and `s-maxage` to the tenant's lifetime, always have `max-age` and `must-revalidate`, and keep only directives that cannot extend it. Reads with a signed header get the stored value, so tools still copy it.

**Cost.** Caches revalidate such objects more often, unless the operator raises the tenant's `--max-age`.

**Test.** `TestLimitCacheLifetime`, and `public` of `TestS3API`.
