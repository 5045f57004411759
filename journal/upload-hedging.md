# Uploads around a slow store

## Problem

An upload needs all four replicas, so any one slow store delays it. The detector takes seconds, and an image upload
may take 250 ms at most.

## Options

| option | verdict |
|---|---|
| wait for the detector, then seal and move | seconds of stall for a quarter to a half of the gateways in a small cluster |
| seal at the first overdue append | every pause of 50 ms would leave a small volume behind |
| a spare volume for each store | four spares per lane, where one volume that shares no store does the same |
| **a primary and one disjoint spare, hedge when overdue** | chosen |

## Details that matter

- Being overdue is no evidence against a store: the link or the gateway itself may be slow. Losing to a hedge that was
  sent later is evidence, so only that counts as a strike and as a report to the detector.
- A store that is slow but alive catches up, becomes the primary again and delays the next batch. Each strike
  therefore doubles the time for which its volume is avoided, and the third seals it.
- The second remote replica gets its records from the first, so it is blamed only if the first is not behind.
- The link monitor counts probe intervals instead of elapsed time. A gateway that was itself paused would otherwise
  wake up, see a long silence and refuse uploads.

## The hedge delay on real processes

The delay was the mean plus four deviations plus a whole batch interval. At a few uploads a second, the deviation
remembers a burst for ten seconds. Bounding the delay by twice the median of the last nine appends, plus 10 ms, gave
(`BenchmarkStoreFault`, 10 s, one run each):

| fault | image upload p99, before | after | slowest image upload, before | after |
|---|---|---|---|---|
| pause | 144 ms | 110 ms | 179 ms | 153 ms |
| 200 ms per I/O | 188 ms | 98 ms | 202 ms | 161 ms |
| 200 ms per network read | 276 ms | 96 ms | 338 ms | 109 ms |

Counting only an append's actual wait for its batch takes up to 15 ms more off; that was not measured by itself. A
hedged upload still takes the delay plus a normal upload, over twice the usual time. The p99 stays within 1.5 times the
healthy one only if fewer than 1% are hedged, and each gateway has to learn of a fault by itself.
