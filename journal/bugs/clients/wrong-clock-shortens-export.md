# One node whose clock was ahead omitted unexpired objects from `admin list` and `admin export`.

Status: fixed

**Found by** a model testing on real processes.

**How it showed.** Both commands exited with 0, without 20 to 100 of 120 objects.

**Cause.** The listing compared an expiry with the node's own clock.

**Fix.** It omits an object only if the sites' times confirm the expiry, and fails the page if they contradict the node's clock.

**Test.** `TestUnconfirmedClockOmitsNoObject`.

**Cost.** None.
