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

## Slow stores at 70% load

| change | reason |
|---|---|
| the first append after a penalty goes to both volumes at once | each of the three strikes delayed real uploads. With a pause, only the appends in flight are delayed |
| a hedge skips volumes that have the late replica | per-replica progress names it, and such a hedge cannot win |
| a spare avoids the primary's stores before all but the latest slow store | after a burst, the list of slow stores outranked disjointness |
| the latency estimate leaves out the wait for a batch | the wait counted once as itself and again in the deviation |

These were made together, and their separate gains are below the noise between runs.

**A gateway could stay on a slow store.** In one run of nine with a slow network, the upload p99 was 407 ms for all 20 s.
The hedge delay was bounded by twice the recent median, so five appends that cannot be hedged make 400 ms normal, and
nothing is overdue again. That run had no log of hedges. The likely reason for the first five is a spare that shares
the slow store: later runs logged such spares, in one cluster in thirty, placed in the second after its start. Now the bound
falls with the median but rises only when a hedge was no faster, or under overload, and a late store that all volumes
share causes another spare.

Not built: hedging as soon as three replicas have confirmed. The remote pair confirms at 22 ms and the hedge is due at
about 32, so it would save 10 ms for a local fault and nothing for a remote one. Nor sharing what reads and appends learn: at
70% load a fault delays an estimated 0.5% of the uploads in a run, so it is not what sets the p99.

## Is the backoff redundant?

A lost hedge both adds to `backoff` ([tail-at-peak](tail-at-peak.md)) and raises `referenceMedian`, which looks like one mechanism too many.
`BenchmarkStoreFault`, 8 s, alternately, on 8 cores of a busy 32-core machine:

| | both | without `backoff` |
|---|---|---|
| no fault, 2,380 requests/s: hedges | 134, 153, 213 | 259, 652, 391 |
| image upload p99, ms | 71, 67, 82 | 72, 208, 162 |
| slow network, 1,680 requests/s: hedges | 166, 77, 169 | 134, 108, 170 |
| image upload p99 against healthy | 1.32, 0.82, 1.84 | 1.31, 1.70, 1.28 |

Both stay. Near the peak the backoff halves the hedges, and with a fault the runs do not differ. `referenceMedian` cannot replace it: it never
exceeds the median, so it only limits the delay. Removing it instead was not tried, since it is what makes a gateway leave a slow store.

## Late replies in a one-way cut

[link-monitor](link-monitor.md) has since replaced this rule, and the counting of probe intervals.

Any reply from the other site used to restart the link's timeout. The audit found refusals after 2.19 s when only this site's
direction was cut and paused peers answered old requests a second later. A reply now counts as of its request, less
400 ms. The same scenario then took 1.60 s. The price: with nothing faster than 0.7 s from the other site, the link counts as
down, where it took 1 s before.

Under threefold overload that price shows: `Overload/link` had 6, 5 and 4 false alarms, against 0 to 1 before, and `Overload/cpu`
0, 0 and 2. They refuse uploads while the gateways are shedding anyway, so the promise was preferred.
