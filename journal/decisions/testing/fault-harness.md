# The fault harness

## Problem

Each role has crash tests against fakes of the others. Nothing showed that the real processes keep P1 to P4 together,
and `kill -9` alone tests neither syncs nor silence. A checker that has never failed also proves nothing.

## Getting faults into a process

| option | verdict |
|---|---|
| FUSE, device-mapper, network namespaces | need root or packages, so `go test ./...` would not run on a fresh machine; not tried |
| a proxy in front of every process | the test process would copy every byte, and disks and clocks stay out of reach; not built |
| a build tag | the first plan; it needs a pair of files in each of three product packages, and cannot reach `time.Now` |
| `go build -overlay` with text replacements | chosen: no hook in the product, and the seeded bugs use the same mechanism |

The price of an overlay is that a refactoring can break it. That happened within ten minutes: the transport renamed a
variable and began to make its own system calls. The build failed loudly, as intended. The network hook now wraps the
dial and the raw connection, and the seeded lease bug shows that it still blocks traffic.

A wall-clock step must leave the monotonic reading alone, or it tests a fault that cannot happen. No exported function
does that, so the hook edits the representation of `time.Time`, and a unit test pins it.

## Staying inside the failure model

Random wipes would soon destroy all copies of something, and the test would fail on a correct store. Asking the
directory whether redundancy is restored would trust the component under test. So a run is a series of epochs with a
budget of two damaged stores and one damaged member per site, and the budget is renewed only after the test has read
the disks itself and found every live object in two replicas or a stripe in each site. Faults that lose no data have
no budget.

Fault kinds come from a shuffled list and not from independent draws, so that a short run repeats few of the 26.

## Results

On a shared 32-core VM whose load average was mostly above 70 and reached 330, with 2 x 8 nodes and 150 requests/s unless noted:

| seed | fault time | faults injected | acknowledged uploads | violations |
|---|---|---|---|---|
| 2 | 4 min | 145 | 10,628 | 0 |
| 3 | 4 min | 132 | 9,849 | 0 |
| 4, only lost data, power loss, interrupted jobs and killed members | 160 s | 73 | 6,339 | 0 |
| 5, race detector, 2 x 7 nodes, 60 requests/s | 80 s | 36 | 1,722 | 0, and no race |

The seeded bugs gave 67 (acknowledge early), 132 (skip the sync), 36 (skip the lease) and 18 (seal short) violations
in their first run.

## What was wrong

- **The first link-cut test passed without testing reads.** Refused deletes had made every object "possibly deleted",
  and the load then only uploaded: 4,070 refused uploads and hardly a read during the 45 s cut. The counts by status
  showed it. The load now keeps 32 objects alive, and the test demands a successful read near the end of the cut.
- **The gateway waited for the first body byte** before it refused an oversize upload, so a client that sent only
  headers got 408 and not 413. Found by the bad-input test, and fixed.
- **The writer opened and closed empty volumes in a loop** when its idle timeout was shorter than the period for
  which it keeps spare volumes open: 10,637 of about 12,000 volumes in two runs. No promise broke, so the checker was
  silent; counting log messages by kind showed it.
- **Faults of 1 to 4 s rarely outlasted the repair grace period,** so a repair seldom raced a returning store. One
  round in six now lasts 8 s longer.

## Gaps

The seed fixes the faults and not the timing. Directory members get no disk faults but wipes and rollbacks. In the
random run a read may always fail with a retryable error; only the fixed scenarios demand that reads succeed during a
fault.

## Changed tests, checked by a model that did not change them

| change | verdict |
|---|---|
| Some process tests turn the record cache off. | Stricter: memory cannot hide a needle that the files lack. They then append through the page cache, but the random faults still convert and repair volumes that were written with direct I/O. |
| The pacing test's disk takes 5 ms, not 1 ms. | As strict. It fails if the source ignores its request size, and if the target has no pacer. |
| The status test pauses a node that holds data. | As strict: the assertions are the same. |
| The directory's fake store rebuilds a fragment only from its stripe. | As strict. The fake now fails where a real store may succeed from the other site, which the jobs' own tests cover. |
| A steering test derived its latency from `maxQueueDelay`. | **Weaker:** it passed with any value. It has a literal again, and `TestBriefStallRefusesNoRead` bounds the value from below. |
| The audit deletes unacknowledged uploads before it reads the disks. | Stricter for live objects, since a duplicate no longer counts as a copy. At first it missed a leak of duplicates; now it fails on any orphan that no lost answer, crash or data loss explains. `TestAppendIsHedgedAroundAStalledStore` fails if a hedge's loser gets no tombstone. |
| The fault benchmarks compare with a healthy run as long as the faulty one, not 5 s. | Fair, but it raises the healthy p99, so the ratios are not comparable with earlier ones. A run without a fault shows the noise. |
| The audit accepts the reset of a download of several parts whose delete has been sent. | As strict as the promises: the bytes that did arrive are still compared, and a single part may not be reset. |
| The upload limit's model may reach 1.5 s of latency, not 0.5 s. | **Weaker,** by design: the limit's window grew from 250 to 1,250 ms to keep the link busy. The bound is a literal. |
| The log test for a lagging member scales with `maxLogOvershoot`. | It checks both sides of the limit as before, but does not pin the value. |
