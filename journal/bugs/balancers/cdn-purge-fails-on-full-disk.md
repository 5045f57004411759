# On a full disk, a purge of the nginx cache failed, and could answer as if it had succeeded.

Status: fixed

- **Found by:** a model checking a record of requests, whose purges got no response.
- **Symptom:** on a full tmpfs of 25 MB, a purge answered its usual 404, and the next read was a hit.
- **Cause:** a purge writes two cache files, and nginx ignored their failure. Nothing kept space free on a disk below `max_size`.
- **Fix:** the purge reads its record back, and answers 500 without it. `min_free` evicts objects, after which a repeat 11 s later succeeded.
  The manual says to repeat a purge until it answers 404. A lack of inodes was not run; `min_free` does not cover it.
- **Test:** `TestCDNPurgeFailsUnlessItIsRecorded`.
- **Cost:** 1 GiB of the cache's disk stays free.
