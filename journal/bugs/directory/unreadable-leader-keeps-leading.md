# An idle leader that could not read its tables kept leading

Status: fixed

**Found by** a model testing the core, which injected EIO. New volumes failed in both sites for most of 50 s.

**Cause.** The handlers failed before they proposed, so no command made the leader stuck.

**Fix.** A leader transfers leadership after a read has failed with EIO, at most once in 10 s. This transfer, and those of a slow or stopping leader, skip stuck members, whose logs can be the longest.

**Tests.** `TestLeaderThatCannotReadItsTablesTransfersLeadership`, `TestLeaderTransfersLeadershipToNoStuckMember`.

**Cost.** A single EIO causes a change of leader.
