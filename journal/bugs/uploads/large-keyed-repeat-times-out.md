# The keyed repeat of a large upload timed out, and that of a deleted object was compared by a weak hash

Status: fixed

**Found by** models testing the gateway behind nginx, and reading the journal.

**Cause.** A repeat read both objects whole before it answered. If one was unreadable, XXH64 and CRC32C decided.

**Fix.** The register has 160 bits of the content's SHA-256, and a repeat reads nothing. Only a record that an earlier build has written is compared by reading the first object, and a failure of that read gives 503.

**Cost.** A SHA-256 of each keyed, signed or resumable upload, and 22 bytes in its register.

**Test.** `TestRepeatIsComparedByItsSHA256WithoutARead`, `TestRepeatOfARecordWithoutSHA256IsComparedByItsBytes`.
