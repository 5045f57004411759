# A revoked key's signed URLs and resumable uploads go on

Status: fixed

- **Found by:** a model reviewing the journal. A minute after a revocation, the key's signed reads, signed uploads and tus uploads succeeded, and would have for 7 days.
- **Cause:** neither a URL nor an upload's state recorded its key.
- **Fix:** from cluster version 5, a URL that a key requests has `signed_by=ACCESS_KEY`, and its secret is derived from that value, so it cannot be removed. A tus upload stores the key. Each use checks it. Older URLs, and those of a file's token or a backend's secret, end only with the URL secret.
- **Cost:** one more HMAC for each use. Such a URL gets 503 at a gateway that has reached no directory for 50 s, also in the default tenant.
- **Test:** `TestRevocationEndsSignedURLs`, `TestRevocationEndsResumableUploads`.
