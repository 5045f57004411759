# Version 6: a PUT in one round trip

Does [the protocol](../decisions/directory/one-round-trip.md) lose an object or a name, or give a wrong answer?

## The name log

A site acknowledges a pushed response after its own log's sync. The sender logs the write only when the push's response arrives. If the acknowledging site is lost in
between, only the sender's table has the write. A later loss of that table then lost an acknowledged write or delete that the surviving site could have logged.
Cluster version 5 had promised otherwise.

| option | result |
|---|---|
| Acknowledge after both logs | Rejected: it is the second round trip. |
| The sender logs before each push | Rejected: a further sync in each write, and twice the log. |
| The sender logs its outbox after a failure, as ordinary rows | Rejected: every restore would replay writes that a rollback has abandoned, and whose objects are discarded. |
| **The same, with a flag** | Chosen. Only a restore with incomplete logs replays them, unless a later write of that group is confirmed. |

Two cases remain. A write is lost if the sender's table is lost within 2 s of the other site. An abandoned write is replayed if its group rolls back, confirms no further write, and is then restored with `--accept-incomplete`.
