# An S3 object that was stored but not bound stayed for ever, and used up the quota

Status: narrowed

**Found by** a model reviewing the journal, and one that checked a record of requests.

**How it showed.** A PUT stored its bytes and got 503. No listing showed the object, its key's delete left it on the disks, and a recount charged it to the tenant.

**Cause.** The gateway kept the object after any unknown outcome, and never asked again.

**Fix.** The gateway commits a refusal under the write's ID, which returns the receipt if there is one, and discards the object unless the write had succeeded. That queue is in a file, so it outlasts a restart. The object still stayed if the gateway died during the request, and stays if a rollback has lost the receipts. `erasure-status` of equal content reports it.
In two runs with rollbacks and rebuilds of a directory under load, all 15 objects without a key were of PUTs that got 503 during the fault. They make a tenant's usage exceed its listing.

**What failed.** Repeating the write itself would have let it replace a newer object minutes later. A design that stores the write's ID in the needle, and lets the directory cancel it, was dropped because it can discard acknowledged objects:

- A request changes its write's ID after a fence or a stale base, so the first ID's refusal proves nothing. A log written before each attempt has the same flaw, once it loses its tail.
- A gateway that is only paused takes the cancellation for a fence, and binds the discarded object.
- After a rollback of both sites, acknowledged writes have no receipts, and their names may yet return.

A log that the gateway syncs before each attempt, and again before its answer, was built and run in process. It passed the test of the crash, but discarded an acknowledged object in another:
the gateway and both tables returned with disks from during the write, and the tables' current disks came back later. Until then that state equals the one after a crash, so only keeping the object is safe in both.
The log would also cost each PUT two syncs, and cover neither a crash before the first attempt nor a lost gateway.

**Second fix.** From cluster version 6 the needle names its key, and the home leader [cancels](../../decisions/directory/cancelled-bindings.md) the object of a dead gateway: with a permanent tombstone, which every binding checks, and only on proof that the group has lost no entry since the append.

**What remains.** The object stays in these cases:

- Its home group restarts as a whole, or merges, between the gateway's last write there and the cancellation. After one site's power loss, that is about half of the unbound objects.
- Its directory is rolled back or rebuilt before the cancellation, and so forgets the pending ones.
- Its gateway has reported the failed write, and loses its disk before the table answers.

**Cost.** One table write for each failed upload, and for each unreported object of a dead gateway.

**Tests.** `TestResolverDiscardsExactlyTheObjectsOfWritesWithoutEffect`, `TestUnboundObjectIsDiscardedAfterARestartOfItsGateway`, `TestUnboundObjectIsDiscardedAfterACrashDuringItsWrite`; `TestUnboundObjectIsDiscardedAfterARestartOfItsHomeGroup` is expected to fail.
