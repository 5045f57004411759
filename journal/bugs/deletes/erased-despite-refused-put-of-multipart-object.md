# `erased` ignored a failed PUT with the content of a multipart object

Status: fixed

**Found by** a model testing the fixes of cluster version 5.

**How it showed.** A key had two parts, and a PUT of the same bytes got 412. After a takedown, `erase --wait` exited with 0 while four nodes had that PUT's bytes.

**Cause.** The check matched each part by its own size and checksum, and nothing had those of the whole content.

**Fix.** A completion links its first part to the size and checksum of all parts. The check of that part also covers the unacknowledged uploads with these.

**Cost.** A completion of several parts commits a permanent link in both directories, which takes one more round trip between the sites. Objects that earlier builds completed have none.

**Test.** `TestMultipartObjectIsLinkedToItsWholeContent`, and `whole content` of `TestErasureWaitsForUnacknowledgedNeedlesWithItsContent`.
