# One unreadable sector of a name table stopped half of all S3 writes

Status: fixed

**Found by** a model testing the name table.

**How it showed.** The leader could not read a row that the other site pushed, which blocked that site's outbox.

**Cause.** The leader handed over after EIO, but the table always returns to the process that leads the directory.

**Fix.** A leader whose reads have failed with EIO for 2 s discards its copy and rejoins, if the other live voters form a quorum.

**Cost.** Writes fail for the few seconds until then.

**Test.** `TestLeaderThatCannotReadItsTableRejoins`.
