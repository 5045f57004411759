# A revoked key deletes objects through an open request

Status: fixed

- **Found by:** a model testing tenants and access. DeleteObjects sent white space for 65 s after its key's revocation, and then deleted a newer object.
- **Cause:** a request was authenticated once, before its body. Uploads, copies and downloads had the same mistake.
- **Fix:** each S3 body, copy and native upload repeats the check before its commit, also for a token of a file. A download checks its key before each piece.
- **Cost:** a key's upload or download in progress fails once its gateway has reached no directory for 50 s.
- **Test:** `TestTenants/open_requests`, `TestRevocationEndsOpenUploads`, `TestRevocationEndsAnOpenDownload`.
