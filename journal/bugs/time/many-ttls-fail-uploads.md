# A burst of uploads with more than 32 expiry times got 503.

Status: fixed

**Found by** a model testing uploads.

**How it showed.** Of 64 small uploads with distinct TTLs, 2 to 15 failed after 5 s.

**Cause.** The writer stopped the least recently used volume pool although appends were waiting for its first volume.

**Fix.** An evicted pool takes no further appends, and stops after its last one.

**Tests.** `TestEvictedPoolFinishesItsAppends`.

**Cost.** An evicted pool's volumes stay open until its appends end.
