# When may a site serve after a restart without the other site?

## Problem

A member granted leases after 5 s without an answer from the other site. On real processes, a rolled-back site and a replaced one both served an object 61 s after its delete.
No disk shows whether it is current, so the choice is between that answer and a refusal after an honest power loss. Right answers come first.

## Options

| option | result |
|---|---|
| grant only with all five members | Not built. It misses a replaced site and a snapshot of the whole site, and refuses a restart beside one dead member. |
| an operator after every restart of a majority | Not built. A restart of the directory beside running stores would end reads. |
| a confirmation in Raft | Not built. A later snapshot would contain it. |
| **a witness in memory, else the other site or an operator** | Chosen. It needs no stored format, so it also works under cluster version 3. |

## Wrong guesses

- **A store's cursor shows that it kept running.** A store also loads its cursor from disk. Both reproductions still served the object, and 6 of 6 simulator seeds failed. A node now becomes a witness only by a heartbeat's response, which also cuts the age of its mark from 8 s to 1 s.
- **Any running process is a witness.** One that was paused, or that the directory had recorded as down, has seen nothing. Both are excluded. A model reading the code then found that a leader which was paused with a node made it a witness again, so a leader now needs a read barrier after a pause.
- **Any answer from the other site suffices.** A minority of its members may lack the delete, so it takes a majority. Counting that by addresses stopped both sites after their members had moved, since the list has the old addresses too.

## Evidence

The simulator's `isolated-restart` restarts a site on old disks, with or without a paused process, and on current disks, with or without one witness. Seeds 1 to 6, two minutes of faults each:

| build | seeds that fail |
|---|---|
| the chosen design | 0 |
| `grant-without-witness`, which is the earlier behaviour | 5, three of them by serving a deleted object |
| `paused-process-is-witness` | 1, by serving a deleted object |

On real processes, both reproductions now give no answer but 503.

## The audit

An unverified tail is reported, and does not fail the audit. Every power loss of both sites leaves one, so a failure would hang each runbook's `audit --wait`,
and teach operators to accept losses without evidence. It later got [its own exit code and confirmation](../../bugs/operations/audit-passes-after-given-up-replica.md).

## Executions that cannot be told apart

In each row, every process that the site reaches has the same memory, disk and messages in both columns.

| case | harmful | harmless, and must be served |
|---|---|---|
| both directories | All members return from snapshots, and the holders that saw a delete stay down. | Everything loses power at the time of the snapshots. |
| witness behind a cut | A node loses the directory. Snapshots and a delete follow, and all other processes restart from the snapshots. | The node loses the directory because all other processes lose power. |
| replaced while running | The link is cut, and the site is rebuilt elsewhere. | The link is cut. |
| tail | Four holders return to needle 5 of 9, and the writer dies before its report. | The five machines lose power after needle 5. |
| unreported key | Both directories are bootstrapped again, and the stores stay down. | A new cluster gets an ID of another cluster. |
