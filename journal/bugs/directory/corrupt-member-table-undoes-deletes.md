# One flipped bit in a follower's database made a store serve deleted objects

Status: fixed

**Found by** a model testing with failures reported against other systems. A store with 1,100 volumes opened its lease session at a member with a corrupt
block of tombstones, and served about 1,000 deleted objects, also after that member had stopped.

**Cause.** Pebble reports corruption through `Logger.Fatalf`, which was a panic, and the RPC server recovered it. The lease step had already taken the session's
pending volumes, and its deferred `close` published an empty response without an error. The store repeated the step, and the next one was granted with the newest cursor.
The store then saved that cursor, so the gap outlasted restarts.

**Fix.**
- Corruption ends the process, and a marker file prevents the next start. Without the marker, the member would have exited and restarted unnoticed at each comparison of the states.
- `panics.Recover` lets every other fatal error of Pebble or Raft pass.
- A step that does not return ends its session.
- After a start, a store fetches each saved volume's whole set once, 16 volumes per renewal. That heals files that the bug has already damaged, in about 8 minutes per 1,000 volumes.
  Ignoring the saved cursors would heal at once, but a site's restart would then take minutes.

**The other uses of `recover`.** Those in the gateway's reader, the jobs, the scrubber and the decoder set their error before they publish a result, and own no shared state. A command's
panic discards its batch. A leader's handler could leave the soft state half changed, so its panic now ends that state's term. An observer that panics gets `HandleRestore`.

**Tests.** `TestCorruptDatabaseEndsTheProcessAndPreventsItsStart`, `TestPanicInAStepEndsItsSession`, `TestFileThatLacksTombstonesHealsAfterAStart`, `TestPanicInALeadersHandlerDiscardsItsSoftState`.

**Cost.** A member with one corrupt block needs an operator to empty its `data_dir`. Each start of a store reads about two volumes' tombstones a second from the directory until all are verified.
