# One score for peers, one latency for disks

## Problem

The [first detector](detector.md) and its inputs had 41 named constants, and still called three hung disks of eight nodes healthy: their
pending operations raised the baseline that they were compared with. It could not see a disk without inodes, a node that accepted no
connection, or one without the link. It also needed three consecutive slow reports from each of two gateways. A gateway avoids a store
after one slow call, and in a large site calls it once in six seconds, so gateways had to ping slow stores to produce that evidence.

## Method

The simulated site first gained gateways that avoid a slow peer for 2 s, and a test for each earlier collapse (`collapses_test.go`).
The figures below are from that simulation, whose load and noise are invented.

| case, worst seed | before | after |
|---|---|---|
| slow network, 8 nodes that avoid it and send no pings | 5.5 s | 4.75 s |
| the same, 100 nodes that each call it once in 6 s | 23.35 s | 2.85 s |
| paused store, slow disks or slow network under steady calls | 3.75 s | 3.75 s |
| one slow disk of twelve | 3.05 s | 3.05 s |
| three hung disks | not down after 25 s | down within 25 s |
| noisy half-hours with a false suspicion, of 500 unseen seeds | 0 | 0 |
| named constants | 41 | 20, and 2 for the new checks of inodes and certificates |

Three of the four faults under steady calls are found 0.1 to 0.6 s later than before. Each site's reports are now scored apart, and that
is the likely cause.

## What changed

- **Peers.** A store has one score for each reporting site: slow calls, less three for each normal call, never below zero. Reports from
  different gateways add up, so sparse calls suffice and the pings are gone. The list of accusations and five of its constants went too.
- **Disks.** The latency is the fastest of the last three syncs. The median of five in a window had needed that figure as a correction anyway.
- **One grace period** of 10 s replaces the separate limits for a new leader, an overloaded node, a paused node and a hung disk. It is
  absolute for a pending operation, which is the fix for several hung disks.
- **Definite problems** are reported as text by whoever knows them, and no overload excuses them. They do not count towards a mass
  failure, because an expired certificate on every node must not pause repair.
- **A missing link** is a node's fault only while most nodes have one. Using the gateway's link monitor was rejected: it is off in an idle
  or store-only node.

## Every rule has a test

41 conditions were disabled in turn, and 11 of them failed no test. Ten got one. The other, which skipped `down_after` for a node that a new
leader inherited as down, was removed.

One of the 41 replaced the baseline by the site's median, which is the textbook outlier rule. It still fails the tests, for the reason
in the first entry: overload reaches disks one by one. So the baseline stays near the top of the site, and disks that are slow but not
hung on more than a tenth of the nodes at the same moment still pass for overload.
