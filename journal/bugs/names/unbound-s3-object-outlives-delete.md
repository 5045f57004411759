# An S3 object that was stored but not bound stayed for ever, and used up the quota

Status: narrowed

**Found by** a model reviewing the journal, and one that checked a record of requests.

**How it showed.** A PUT stored its bytes and got 503. No listing showed the object, its key's delete left it on the disks, and a recount charged it to the tenant.

**Cause.** The gateway kept the object after any unknown outcome, and never asked again.

**Fix.** The gateway commits a refusal under the write's ID, which returns the receipt if there is one, and discards the object unless the write had succeeded. That queue is in memory, so the object still stays if the gateway stops first, or if a rollback has lost the receipts. To close that, store the write's ID in the needle, and let the directory's check of unacknowledged needles cancel the write.

**What failed.** Repeating the write itself would have let it replace a newer object minutes later.

**Cost.** One table write for each failed upload.

**Test.** `TestResolverDiscardsExactlyTheObjectsOfWritesWithoutEffect`; `TestUnboundObjectIsDiscardedAfterARestartOfItsGateway` is expected to fail.
