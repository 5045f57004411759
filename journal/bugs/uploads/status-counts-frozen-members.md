# `status` said that five members answer while three had frozen disks

Status: fixed

**Found by** a model testing the core.

**Cause.** Without a leader, the status asks each member, and that call needs neither the disk nor the Raft loop.

**Fix.** A member reports that its loop is blocked, and is then shown as `unreachable`. On real processes the status said "2 of 5 members answer".

**Tests.** `TestStalledMemberDoesNotCountAsAnswering`, `TestBlockedLeaderEndsItsTerm`.

**Cost.** One new field in a message.
