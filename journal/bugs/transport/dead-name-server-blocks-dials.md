# With the first name server silent, restarted processes never rejoined

Status: fixed

**Found by** a model testing with failures reported against other systems. Lookups took the resolver's 5 s, and restarted processes were not ready after 90 s.

**Cause.** The lookup counted toward the dial's 3 s and was cancelled with it, so the second server was never asked.

**Fix.** A lookup outlives its dial, and each name keeps its last addresses. A dial uses those if a new lookup fails or takes over 100 ms. The Go client dials in the same way.

**Test.** `TestLookupOutlivesItsDialAndServesLaterOnes`.

**Cost.** A name's addresses are tried in sequence, so an unreachable IPv6 address delays a dial by a second or two instead of 0.3 s.
