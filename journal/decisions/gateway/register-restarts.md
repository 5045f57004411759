# What is the vote of a restarted holder worth?

## Problem

Holder A returned with an old log, B had missed a value, and C was unreachable. A and B were a majority for "empty", so a key took a second object.
The directories detect an old log only if a leader remembers a later position.

## Options

| option | result |
|---|---|
| commit the positions in Raft | Not built. It misses the writes since the last report, which is 41 s among 4,100 nodes. |
| move registers to a replicated table | Not built. It adds a round trip over the link to the default upload. |
| A abstains until both others have refilled it | Not built. One dead node and one restart would stop all registers of a site of three, even new ones, until an operator acts. |
| **A's answer proves no absence until then** | Chosen. It reuses the dating of losses, so new paths, new tus uploads and readable objects keep working. |

## What the design needed

- C is replaced after a minute, and three holders then agree on "empty". So the layout keeps the epoch of the restart, and proposers still ask C.
- A crash loop beside a dead node would add an epoch for each restart. A later epoch of the same logs replaces an earlier one.
- A can also forget a promise. An accept therefore ignores a holder that has restarted since the prepare.
- Gateways learn of the end of a refill a second after the leader. `safe-to-restart` waits for that, or the next stop would refuse keys.
- A node was ready before its refill, so a crash of another right after a finished restart refused keys (`TestIdempotencyKey`). Readiness now waits for it, up to 8 s.
- The refusal is not `ErrMayBeLost`, which callers treat as final.

Without a restart, an operation sends the same calls as before.

## Executions that cannot be told apart

| harmful | harmless, and must be served |
|---|---|
| All three are copied, take a value, and start from the copies before any leader hears of it. A value that one misses has a [remote copy](../../../docs/design/registers.md#old-logs). | They restart, and nothing was written. |

A rebuilt directory that hears only from two empty nodes for a minute sees what it sees in a rebuilt site. It refuses, so that is a limit and no wrong answer.
