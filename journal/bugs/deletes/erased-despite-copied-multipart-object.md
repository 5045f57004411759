# `erased` ignored a multipart object that a copy onto itself replaced

Status: fixed

**Found by** a model testing the storage core.

**How it showed.** A key was uploaded in two parts, copied onto itself with new metadata, and taken down. `erase --wait` exited with 0 while all four nodes had the parts.

**Cause.** The [links](s3-erased-despite-repeated-put.md) paired the old and new IDs by index, and the copy has one ID for all parts.

**Fix.** The table's leader compares the total size and the combined CRC32C. It links each replaced part to the new object that has its first byte.

**Cost.** None beyond those links.

**Test.** `TestEqualContentIsLinkedWhateverItsParts`.
