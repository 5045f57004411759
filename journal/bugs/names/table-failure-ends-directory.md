# A fatal error of the name table ends the directory's process

Status: open

**Found by** a model reviewing the journal.

**How it showed.** A failed sync or a broken invariant of Raft in the table's database ends the member's process. The other members take over.

**Cause.** Pebble and Raft report such errors by a panic, also on their own goroutines, and both groups share the process.

**Possible fix.** Run the table in a process of its own. Recovering the panic is not enough, since Pebble cannot be closed after a failed sync of its log.

**Test.** `TestDirectoryOutlastsAFailedSyncOfItsTable` is expected to fail.
