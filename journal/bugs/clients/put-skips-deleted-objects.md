# `put --manifest` skipped files whose objects had just been deleted.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** right after `delete`, `put` reported popular objects as up to date.
- **Cause:** it took a successful read as proof, but caches and stores may serve a deleted object for up to 60 s.
- **Fix:** `put` also calls `CheckExistence`, whose header `Haystore-Consistency: strong` makes the gateway read the directory's tombstones linearizably.
- **Test:** `TestPutReplacesADeletedObjectThatIsStillCached`, `TestStrongReadSeesADeleteBeforeTheStoresDo`.
- **Cost:** one call to the directory's leader for each skipped file. Older gateways ignore the header.
