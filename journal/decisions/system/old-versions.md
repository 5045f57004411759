# Versions 1 to 4 no longer run beside this build

**Problem.** Four known issues existed only while version 2 was committed, in the seconds after it, or beside a gateway of version 1.
Epoch 0 of the registers alone needed six flags in the table, two record kinds, and a second lookup of every key for 150 minutes after each start of a gateway.

| option | result |
|---|---|
| refuse stored state below version 3 | rejected: released data must open |
| raise the stored version when a member opens it | rejected: members must apply the rest of an old log by the old rules, and at the same index |
| refuse old builds in the handshake | impossible: versions 2 and 3 have one wire protocol |
| extend the gate of version 1 to version 2 | chosen: one constant |

Below version 3 a directory creates, seals and removes nothing, and gateways have no register layout, so they refuse uploads. Reads and deletes go on, which lets
the sites be upgraded in turn. A new directory starts at version 3, not 4, because it may be a rebuild beside a site that can still roll back.

The proposer's side of epoch 0 is deleted. Its log records still load and are transferred, so signed paths and tus uploads survive. A key of version 2 was kept in
its gateway's site, so for 75 minutes after a direct upgrade, gateways [copy it to its home site](../../bugs/upgrades/direct-upgrade-forgets-keys.md) when it is used.

The version checks in `directory/state` stay, since stored Raft logs replay through them.

## Versions 3 and 4

Version 6 moves the same gate to version 5, and a new directory starts there. What runs only behind the gate lost its checks. Those of the state machines stay for replayed logs,
and so do those of heartbeats, deletes, the site stream and the elapsed time, which run between the start on old data and the commit.

The name table stays closed until the commit. Serving names under version 4 would have kept ten branches for a peer without covered marks, to spare S3 a 503 during one site's restart.
A rolling upgrade through version 5 avoids that 503.

The planner's flag for purges in place could not be deleted: the model and most tests of the planner turned out to run without such purges, as under version 3. It is now `PurgesOnlyByRewrite`, which only they set.
