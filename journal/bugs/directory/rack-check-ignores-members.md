# `safe-to-restart` ignored the directory members of a rack and of reserved nodes.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** with one of five members dead, it approved a rack with two more, and both of those machines in turn.
- **Cause:** the quorum check ran only for a name, and excluded only that name.
- **Fix:** it excludes each member with the name of a selected or reserved node, under the lock of the reservations. A rack with several voters is restarted one node at a time unless the other live ones are a majority. The first fix counted dead ones too, so `admin restart` waited for them indefinitely.
- **Test:** `TestRestartCheckCountsTheMembersOfARackAndOfReservedNodes`, `TestRackWithTwoMembersRestartsSequentiallyBesideADeadMember`.
- **Cost:** such a rack takes longer, even if only its nodes are to restart.
