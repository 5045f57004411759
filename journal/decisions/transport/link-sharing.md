# Clips, repairs and TCP on one narrow link

## Problem

A site's rebuild filled 71 to 81% of the spare link at 0.1% loss, and half of it at 500 Mbit/s. Meanwhile up to 2.6% of the uploads were
refused. The guess was that a job's batches of 6 MiB did not overlap.

Figures are from [the link benchmark](../../../docs/develop/benchmarking.md#the-link-benchmark) at 200 Mbit/s and 60 ms, one run of 40 s each unless a range
is given. Each run has 759 uploads. A temporary build logged every round of the uploads' window and of the repairs' budget.

## Clips

Without any rebuild, and with uploads at 23% of the link, the image p99 was 313 to 616 ms. The window grew by 25% on the first reply
to a clip, which never shows a queue, and a queue could not take it below 1.5 MiB. So clips overflowed the link's buffer, and images lost packets.

The window of a burst is now the bytes in flight divided by their round trip, times a round trip with 24 ms of queue. That alone gave a
p99 of 111 to 116 in three runs, but 401 to 552 in six: two steps of 25% could still overflow the buffer. Growth now slows as the queue nears its limit, which gave 104 to 114 in five runs.

## Repairs

| step | no loss: share; refused | 0.1% loss: share; refused | what the log showed |
|---|---|---|---|
| before | 89%; 20 | 78%; 1 | |
| three overlapping batches | 84%; 63 | | A piece of 512 KiB arrives at once on a warm connection. The queue swings between empty and full. |
| two batches, a connection with a fixed window for each piece, and a slow start by completed bytes | 89%; 0 | 85%; 3 | The budget doubles during its own drain, and then overflows the queue. |
| no growth during a drain | | 77%; 0 | |
| the clips' window above, growth at half the gain, and a drain every 15 s | | 74%; 0 | Each clip cuts the budget deeply, and it takes 2.5 s to return. |
| decreases at half the gain too | 85 to 86%; 0 | 85 to 91%; 0 in four runs, 61 in one | In that run, each random loss beside the repairs' queue counted as congestion, down to a window of 170 KB. |
| **three lost packets beside a short queue are random** | 91%; 2 | 80 to 88%; 0 in ten runs | |
| the same only if two rounds in a row have a short queue | 85 to 87%; 0 | 84 to 89%; 3 in one of four runs | |

So the guess was incomplete: overlap alone made the refusals worse. The second step also took pieces off the multiplexed connection, where
they had delayed the budget's own pings. A target queue of 17 ms instead of the last change of the gain gave 87%, with a longer queue for every image.

Smaller pieces would smooth the traffic too, but each costs its holder a seek. The fixed window limits a job to 24 pieces of 128 KiB
per round trip, or 50 MB/s at 60 ms, for each fragment or replica that it reads.

## TCP behind a short buffer

With a buffer of 15 ms, the queue overflows and empties within a round. The window takes those losses for random, and the empty queue for
spare capacity. A CUBIC flow should keep 6.7% beside four gateways, and uploads alone should fill 90%.

| rule on a full link | CUBIC flow | uploads alone |
|---|---|---|
| **none** | 1.9% | 90.5% |
| A: no fast growth for 5 s after congestion | 1.8% | |
| B: a loss is congestion if a quarter of the replies showed a queue | 3.1% | |
| A and B | 5.3 to 7.0% | 82% |
| A, and B for any such reply (`67a89ae`) | 6.5 to 8.5% | 81 to 88% |
| the same without the decrease at each drain | 5.4 to 5.7% | 91.5% |
| the same with a decrease of 20% there | 6.0 to 8.3% | 90 to 92% |
| such rules only while no queue has exceeded 20 ms for 5 s | 2.8 to 3.3% | 83 to 87% |

None was kept. The rules that work count single losses beside a queue of 10 to 15 ms as congestion, and that is exactly what a rebuild on a
lossy link looks like. With `67a89ae` and its variant, 55 and 380 uploads were refused there. Those two runs predate the last step above, which points the opposite way. Telling the two apart needs an explicit signal from the
repairing site, or ECN.
