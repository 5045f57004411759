# One memory budget for a node

## Problem

Twelve limits bounded memory, through four mechanisms. The split between images and clips was coded five times. On a small node the limits
added up to 1.4 times `memory_limit`, a read for another node was charged twice, and jobs were not charged
([the bug](../../bugs/gateway/least-budgets-exceed-memory.md)).

## Options

Only the last was built.

| option | verdict |
|---|---|
| one shared semaphore | deadlocks: uploads that hold all of it wait for the relays and stores of nodes in the same state |
| a fixed partition | at 1 GiB, uploads and downloads would get about half of what they had, while other parts are idle |
| raise the least limit to 512 MiB | refuses working configurations, and 13 disks exceed that too |
| **a reserve for each pool, and a shared rest** | chosen |

A reserve holds the largest request of its pool. Requests pass through pools in one order (download, upload, relay, disk), so each wait ends.
A pool borrows only as much as it leaves free: three hung disks take a half, a quarter and an eighth of the rest.

## Details

- The reserves take 122 MiB with one disk, and 26 MiB for each further one. That fits 256 MiB only because [segments](../gateway/shared-segments.md) cut
  three of them from 16 to 6 MiB. The first guess for the least budget, 220 MiB, was 0.6 MiB short, as the process test showed.
- A job has no reserve, which would idle 99 MiB. It is charged an estimate from its plan. If that is not spare, it reads no batch ahead and queues one window
  for each target. What an empty pool waits for is lent to no other, so small requests cannot starve a job.
- A job waits without a timeout, because the planner takes repeated failures of a repair as evidence of lost data.
- The limit on the bytes in a disk's read queue is gone: each caller has been charged already.
- Batch requests hold at most a quarter of a pool, and do not yield below a tenth.

## Not covered

- A volume's pending log, its backlog and `store.max_pending_append_bytes` remain. They bound queues of bytes that a pool has been charged for.
- The targets of a job, scrubbing, and the losing call of a hedged read are bounded only by their counts.
- On a node near the least limit, a hung disk that has borrowed memory delays the largest jobs, and a repair of 16 MiB needles may wait for a rewrite.

## Result

Peaks of resident memory, from single runs on three cores of a busy machine.

| load | `memory_limit` | peak |
|---|---|---|
| 56 clients upload clips of 16 MB, five runs | 256 MiB | 213 to 230 MiB; **257 MiB** once, beside a compiler and another cluster on the same cores. Before: 207 to 229 MiB |
| hedged clips beside a paused store | 384 MiB | 186 MiB |
| a burst of clip reads by other nodes | 384 MiB | 122 MiB |

So the budget does not lower the peak of uploads. Free buffers and garbage are outside it, and are the likely cause; no profile was taken.
