# A fatal error of the name table ended the directory's process

Status: fixed

**Found by** a model reviewing the journal.

**How it showed.** A failed sync or a broken invariant of Raft in the table's database ended the member's process. The other members took over.

**Cause.** Pebble and Raft report such errors by a panic, also on their own goroutines, and both groups share the process.

**Fix.** A failed sync, a fatal error of Pebble, or a panic of the Raft goroutine abandons that instance of the table. Its file system then blocks every change and releases the lock, as after a crash, and a new instance opens the files. A full disk still ends the process, since the directory shares it. So does a bug of Pebble that panics directly on one of its goroutines.

**What failed.** Pebble cannot be closed after a failed sync of its log. Unwinding its goroutines is unsafe too, because some fail between an unlock and a deferred one. They stay blocked instead.

**Cost.** An abandoned instance keeps its cache and its open files. After the third, the table stays stopped until the process restarts.

**Tests.** `TestDirectoryOutlastsAFailedSyncOfItsTable`, `TestDirectoryOutlastsAFatalErrorOfItsTablesDatabase`, `TestTableStaysStoppedAfterRepeatedFatalErrors`. On real processes, three failed syncs on a leader failed none of 998 PUTs.
