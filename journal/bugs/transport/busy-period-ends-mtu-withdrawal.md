# A busy period made a gateway with a wrong MTU ready for uploads again

Status: fixed

**Found by** a model reading [the fix for a wrong MTU](site-mtu-gateway-stays-ready.md).

**Cause.** Unanswered large pings counted as answered if requests had queued for the CPU meanwhile. The gateway then sent none until another volume failed.

**Fix.** Only answered pings end that withdrawal. On real processes, `/readyz/uploads` now fails throughout 8 s of saturation by reads, and succeeds after the repair.

**Test.** A step of `TestFailedVolumeStartsLargePingsUntilTwoStoresAnswer`.

**Cost.** None. A gateway that is busy from the start of the fault still does not withdraw, since load alone must not cause that.
