# A mass delete delayed later purges of the CDN by minutes

Status: fixed

**Found by** a model testing the clients. After a delete of 120,000 objects, the cache still served the next deleted photo after 65 s, and nothing reported the lag.

**Cause.** `examples/purge_cdn.py` sent one purge at a time, each on a new connection: 500 to 800 a second. Second purges halved that. After a gap it advised removing the cursor, which replayed up to 30 days of deletes first.

**Fix.** Eight threads purge over kept connections, and the same 120,000 IDs are purged in time. A site still deletes faster than any cache purges, so the script exits with 1 when a purge may be 60 s late.
It measures that from its last request that reached the end of the feed, and needs no wall clock. The second purge is off by default, since the shipped nginx cache blocks a purged ID. A gap is skipped with the cursor `now`.

**Test.** `TestPurgeScriptPurgesConcurrentlyOverKeptConnections`, `TestPurgeScriptExitsWhenAPurgeIsLate`.

**Cost.** A copy of the script for a CDN that does not block a purged ID needs `--repeat-delay 45`. The script needs Python 3.10.
