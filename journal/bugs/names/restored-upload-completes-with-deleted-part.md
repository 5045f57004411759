# A multipart completion acknowledged a deleted part

Status: fixed

**Found by** a model testing restores.

**How it showed.** A part of the backup had since been replaced and collected. After the restore the completion got 200, and every read 503.

**Cause.** The completion trusted the parts' rows.

**Fix.** It probes each part, and answers `InvalidPart` for a deleted one.

**Cost.** One call to a holder for each part, 64 at a time.

**Test.** `deleted-part` of `TestS3API`.
