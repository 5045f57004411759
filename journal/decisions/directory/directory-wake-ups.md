# The CPU time of a small directory

## Problem

With 2 x 4 nodes and the mix at 2,500 requests/s, which has 41 deletes/s, the ten members took a fifth as much CPU time as
the nodes. Each site committed only 12 entries a second. Even idle they took 0.14 cores.

The profile was flat, and named the transport: a third of the samples were in calls between members. But an idle follower
woke about 20 times a second and used 12 ms, so a wake-up costs 0.6 ms whatever it does. Its caches are cold, and the
runtime starts a second thread. The number of separate wake-ups matters, and the work in each hardly does.

## Changes

| change | wake-ups that it removes |
|---|---|
| `AwaitTombstones` returns the tombstones, which are final and need no lease | a renewal for each holder, whose read barrier woke all five members |
| a follower takes its ticks when a heartbeat arrives, and the leader takes two at a time | 10 and 5 a second; the followers' reports now also coincide with a heartbeat |
| a short outbox is trimmed every 5 s instead of every second | one entry a second |

A push moves no cursor and the next renewal repeats it, so the lease protocol and its proof are as before. Ticks that a
pause has swallowed are still dropped, so a resumed follower reads its messages before it campaigns.

## Measurements

`haystore dev` on four cores of an otherwise idle 8-core VM, and `haystore bench` on the others. Cores of all ten members
over 10 s, in alternating runs:

| | idle | at 2,500/s | as a share of the nodes |
|---|---|---|---|
| before | 0.14, 0.17 | 0.44, 0.50, 0.43 | 18%, 21%, 19% |
| **the three changes** | 0.11, 0.13 | 0.29, 0.32, 0.27 | 13%, 13%, 12% |
| and one-way Raft streams | 0.12, 0.12 | 0.26, 0.34, 0.24 | 12%, 13%, 11% |
| and pushes 500 ms apart instead of 200 | 0.10, 0.10 | 0.26, 0.24 | 11%, 11% |

Single runs at 4,000/s, where the cores were saturated, separate the rest: 0.45 before, 0.44 with streams alone, and 0.36 with
streams and pushes.

Afterwards, `BenchmarkDeleteVisibility` with `-load.peak 1500` gave a p99 of 0.82, 0.82 and 0.79 s on that VM.

## Not adopted

| option | why |
|---|---|
| one-way Raft streams | **The wrong guess.** They halve the messages, but a reply arrives while its process is still warm. The gain was under 1% of the cluster's CPU time, for 100 lines, `TCP_USER_TIMEOUT` and a fallback for older members. |
| pushes 500 ms apart | It adds 0.3 s to a delete's visibility, whose p99 had been 1.6 s on a busy machine, for 1% of the cluster's CPU time. |
| commits 500 ms apart, not built | It would halve the entries, and also the rate of 2 to 63 clients that wait for their deletes. |
| appends to two followers at once and to the others with the next heartbeat, not built | About 0.03 cores by arithmetic, and 200 ms more for each commit when one of the two fails. |
