# One store that the link did not reach failed the other site's uploads above 16 MiB

Status: fixed

**Found by** a model testing the storage core. 3 of 4 uploads of 17 MiB got 503 about 30 s after their body, while those of 2 MiB succeeded and `status` showed no fault.

**Cause.** Appends reached the store through a relay, so its volume stayed open. The gateway asked it directly to confirm the parts, and appended them to the same volume again when that timed out.

**Fix.** After a failure or a second of silence, the gateway also asks through two nodes of the store's site. Closing the volume was rejected, because the next one may get the same store.
In the finder's script, 4 of 4 such uploads succeed, in about 2.5 s each.

**Test.** `TestStoreThatTheLinkDoesNotReachConfirmsPartsThroughARelay`.

**Cost.** A new call, which older nodes refuse. If the store is dead and one of those nodes is silent, each check takes its whole timeout of 5 s.
