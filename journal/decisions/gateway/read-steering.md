# Choosing the source of a read

## Problem

With one store paused, dead or slow, no read may fail or take over 250 ms. The directory needs seconds to notice, so
the gateway has to act alone. What it does must not add load when every store is slow.

## Design

| signal | reveals | effect |
|---|---|---|
| time for which a source has owed an answer | a pause, before any call has ended | the source drops behind the others |
| peak latency, halving every second | a slow disk that keeps answering | the same, and it is tried again as the peak decays |
| 95th percentile of the direct reads that won | what is normal now | sets the hedge delay (2x, 10 to 80 ms) and the limit for "slow" (4x) |

- Slowness is relative to that percentile. A fixed limit would, under general overload, call every fragment holder slow
  and move its reads to paths that cost four seeks or the link.
- The percentile counts winners only. Otherwise the slow store would raise the limit by which it is judged.
- Hedges have a budget of 10% after a burst of 256. Failover has none. Steering is what makes the budget enough: only
  the reads in flight when a fault begins need a hedge.
- A source with 16 calls outstanding and a latency above 250 ms (later one second) takes no more. If it is no slower than the rest, the read
  gets 503 rather than a degraded path.
- A losing call runs on for up to 10 s. Cancelling it would close its connection, and while it is outstanding it keeps
  the source marked as stalled.
- `ReadFromSite` first carried a raw byte range. The serving gateway could then not verify it, and would have returned
  the same damaged replica on every attempt. It now carries the layout.

On hard disks this was not enough: see [hard-disk-reads](hard-disk-reads.md).

## Cache

The cache holds whole needles, so that any range of a viral clip hits. A needle enters on its third whole read, or
after 32 small ranges, within 2 s. Counting plain requests would have admitted every part of a large download, which is
read in four segments. It is a map and a list rather than a cache library, because buffers are reference-counted and
an asynchronous eviction could release one between a lookup and its `Retain`.

## Measurements

`haystore dev` with 2 x 8 nodes and a 20 ms link, on a machine with a load average above 100. One run each.

Replicated volumes, 2,000 reads/s of 150 KB, open loop, through any of the seven other gateways, 8 s:

| | failed | p99 | max | hedges |
|---|---|---|---|---|
| healthy | 0 of 16,232 | 4.3 ms | 66.9 ms | 3 |
| one store paused during the run | 0 of 15,918 | 4.6 ms | 15.9 ms | 12 |

Striped volumes, 600 objects of 150 KB through one gateway with `wrk -t2 -c16 -d6s` and a 40 ms delay between requests.
This is a closed loop. The fault hits the holder of about a quarter of the objects after 1.5 s:

| | failed | p99 | max | hedges | reads from the other site |
|---|---|---|---|---|---|
| healthy | 0 of 2,273 | 22.7 ms | 78.8 ms | 27 | 11 |
| holder paused | 0 of 2,141 | 26.9 ms | 80.7 ms | 6 | 248 |
| holder killed | 0 of 2,155 | 25.9 ms | 37.6 ms | 3 | 246 |

One object on the dead holder, read 89,923 times in 4 s, caused 6 calls to the other site.

The choice between the two degraded paths is in [degraded-reads](degraded-reads.md).
