# `safe-to-restart` ignored the directory members of a rack and of reserved nodes.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** with one of five members dead, it approved a rack with two more, and both of those machines in turn.
- **Cause:** the quorum check ran only for a name, and excluded only that name.
- **Fix:** it excludes each member with the name of a selected or reserved node, under the lock of the reservations. A rack with too many voters is restarted one node at a time.
- **Test:** `TestRestartCheckCountsTheMembersOfARackAndOfReservedNodes`.
- **Cost:** such a rack waits for a dead member, even if only its nodes are to restart.
