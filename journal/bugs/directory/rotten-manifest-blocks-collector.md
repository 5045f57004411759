# A corrupt manifest blocked the search for abandoned parts until the next scrub

Status: fixed

**Found by** a model testing the storage core. With one bit flipped in both of a site's replicas of a manifest, 9 passes in 25 s reported it unreadable.

**Cause.** The store skipped a needle that failed the collector's read, and did not report it for repair.

**Fix.** It reports the needle, as a client's read does. In the same run on real processes, one pass was blocked.

**Test.** `TestScanQueuesACorruptManifestForRepair`.

**Cost.** None.
