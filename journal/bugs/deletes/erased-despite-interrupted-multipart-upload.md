# `erased` ignores some earlier attempts of a multipart upload

Status: narrowed

**Found by** a model testing the name table.

**How it showed.** A multipart upload was aborted or abandoned, and repeated under the same key. After a takedown of the key, `erase --wait` exited with 0 while four nodes had the first attempt's parts.

**Cause.** [Links](s3-erased-despite-repeated-put.md) come from a replaced row, and a repeat with another upload ID replaces none.

**Fix.** The table's leader records the parts that an abort or a completion leaves unused in the groups of their checksums. An equal object then stays `pending` until they are erased.
A takedown of a key also takes down the parts of its open uploads, prints their IDs, and aborts those uploads.

**What remains.** An aborted attempt with other part sizes matches no checksum, and an erasure by ID does not know the key, so it finds no open upload either.
Both need a lasting record from an object to its key's uploads, which was not built. Waiting for every unused part instead would keep all erasures `pending` in a cluster with regular aborts.

**Cost.** A record in both directories for each unused part, so an abort needs their commit. A takedown of a key scans for uploads, and ends one that is in progress.

**Tests.** `TestOnlyAbortedAndUnusedPartsAreRecordedInTheirContentGroups` and `TestS3API/takedown-uploads`; `TestAbortedUploadIsFoundFromARepeatWithOtherPartSizes` is expected to fail.
