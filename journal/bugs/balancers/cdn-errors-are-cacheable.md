# The nginx cache's own 412 and 416 were cacheable

Status: fixed

**Found by** a model testing the clients. A hit also answered a `HEAD` with a range with 206.

**Cause.** Those errors got the stored object's `Cache-Control`.

**Fix.** Every error has `no-store`; in a 416 it follows the stored value, which it overrides. A `HEAD` with a range bypasses the cache.

**Test.** A case of `TestCDNAnswersUnusualRequests`, on real processes.

**Cost.** Such a `HEAD` reaches a gateway. nginx still evaluates three odd ranges itself: any range of an empty object gets 200, and a trailing comma or an end above 2^63 gets 416.
