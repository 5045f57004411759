# A viral clip

## Problem

Each gateway fetched a hot clip once. With 1,500 gateways that is still 6 GB for a clip of 4 MB, from two replicas or from one fragment.

## Options

`TestNoMachineSendsAViralClipToManyGateways` runs 1,500 real readers in virtual time. Their first reads arrive within 2 s. There is one holder,
and each machine sends one reply at a time at 10 Gbit/s.

| design | the holder sends | longest queue at any machine's interface |
|---|---|---|
| every gateway reads from the holder | 6,028 MB | 2,801 ms |
| groups of sqrt(n), whose distributors read from the holder | at most 200 MB | 73 ms, since all 40 groups start in the first 0.1 s |
| **two levels of groups of cbrt(n)** | 80 MB | 31 ms |

Two more were rejected on paper. A rate limit at the holder protects its images, but delays the clip by 5 s or more. Redirects to earlier
callers need state at the holder, and give chains of 7 to 18 gateways.

## Details

- The holder decides, because only it sees all gateways. It refuses a read that has `RefuseIfHot`, which costs a normal clip nothing.
- It counts a read before it starts. Otherwise a thousand simultaneous reads would all pass before the first had ended.
- A distributor never has a higher name than its group, so gateways with different lists of nodes cannot wait for each other.
- A distributor's bytes are no evidence that the needle is live. The gateway first asks a holder about the tombstone, so the ages of two caches do not add up.

## Cost

With 64 gateway processes on 8 cores, the stores read 96 to 128 MB per clip instead of 304 to 320. The clip's own p99 rose from 13-59 ms to
29-171 ms in six runs each. Loopback has no bandwidth to save, and a first read now takes up to three hops, often on new connections.
