# A `recover` in progress issued a new ID after the object's takedown had succeeded

Status: fixed

**Found by** a model testing the operator's tools. Over a slow link, `recover` printed a readable ID 9 s after `takedown` had exited with 0.

**Cause.** A recovery read the takedown mark only before it copied the object.

**Fix.** It reads the mark again as its last step. If that is set, or a directory does not answer, it discards the new object and refuses. It links that object to the original, so that `erasure-status` covers it from then on.

**Test.** `TestRecoveryDiscardsItsObjectAfterAConcurrentTakedown`.

**Cost.** Another call to each directory for each recovery. A directory outage at its end fails the recovery, which has to be repeated.
