# Two of three write replicas

## Problem

An upload waited for the slowest of four stores and a relay. With each of 2 x 12 nodes paused for 2% of the time, in slices of 5 to 100 ms, the p99 of image uploads was 91 to 107 ms on a 20 ms link and 166 on a 60 ms link.
The limits are 70 and 110. A hedge to the spare volume repeats the round trip, so it cannot meet them. A simulation of twelve designs gave 72 and 114 ms for two of three replicas, and 56 and 113 with a resend through the second relay.

## What changed

Every rule that took one write replica for complete now needs a *read quorum* of one site: one of two, or two of three. One formula covers both forms, and sites of different forms in one volume.

| place | old assumption | what it would have done with three |
|---|---|---|
| sealing | one fence ends the acknowledgements | recorded a length while the other four acknowledged |
| exact length | the second least count | two lagging replicas truncate the volume |
| the writer's seal | one other store knows no further needle | a lagging one confirms a writer that was rolled back |
| a losing attempt | a replica that ends before it proves that it was never acknowledged | deleted an acknowledged needle after such a rollback |
| the orphan file | one other store has confirmed the attempt | the same |
| the audit | an open replica is complete | `safe` with one copy on the site's running machines |
| retirement | the first two shards stay | readers and audits lost the second complete replica until the reports arrived |
| listings, token searches, the search for parts | one running store's count bounds the acknowledged needles | omitted objects; parts of an unseen manifest were collected |
| missing needles | beyond every replica that answered means never acknowledged | ended the alarm for a lost needle |
| racks | two replicas are in two racks | one rack confirmed an append |

Reads, repairs, purges, removal, demotion and resync needed no change: they already treated a short replica as a miss, and a third one as surplus. [A later test](../../reviews/version-6-write-replicas.md) found three exceptions. The confirmation of parts only had to stop waiting for the third answer.

## Choices

| question | choice | rejected |
|---|---|---|
| A replica fails. | The volume ends, as before. The uploads in flight are repeated on the spare. | Going on with two needs a second kind of open volume, and a reset connection is often the first sign that a writer has resumed from a snapshot. |
| A replica lags. | After 250 ms the appends go to a volume without that store, which also stops the buffer's growth. The volume takes none beyond 32 MiB, and ends after 30 s or when `hedge_memory` is full. | Dropping it at once leaves a small volume for each pause. |
| A record is late at the relay. | A second stream repeats it through the other relay, and ends after an idle second. | Moving the stream loses the first relay's progress, which is usually sooner. A permanent second stream doubles the confirmations. |
| Which replica is the relay? | The third, which is removed after the seal. | As one of the first two, it would unbalance the disks. |
| One of three answers, and the other site is silent. | The volume stays open, unrepaired, and fails the audit. | Counting the other site's replicas as fenced once they are given up: after a substitution they may still acknowledge. |

The hedge to the spare volume stays, because volumes with two replicas need it, and two stores of one site may pause. With three, 1 to 4 of 9,400 uploads were hedged instead of 106 to 154.

## Checks

- `TestSealEndsAndCoversAllAcknowledgements` tries every answer of up to six replicas, with old disks and one rolled-back memory. The rules for two fail it.
- The recovery model starts from 900 outcomes of a crash with lagging replicas (128,000 states), and refutes four other rules. From one such start, three faults in a fixed order of the system's steps take 10.7 million states.
  One further fault from all 900 starts was not searched to the end. It found that both audits pass after a rollback of one store's memory and old disks on two more, while only a stopped store has the last needle. Two replicas have the same result.
- The simulator did not find `lagging-counts-are-exact` in its first seeds with hung disks and kills. With the kind `lagging-replica`, 4 of 8 seeds do. A seeded bug in the audit was not found, because a hung disk confirms nothing anyway; only the model covers that rule.
- **Known gap:** a writer resumes from a snapshot, and one other store of its site had received nothing since that snapshot. That store and the writer's own then accept another needle under an acknowledged key. If the stale connection to the third store
  is not reset, and the writer has sent as many records as the other site holds before that site answers, the upload is acknowledged although the other site has only the first needle. That needs a rollback of memory and a cut at the same time.

## Latency

2 x 12 nodes on six cores of an AMD EPYC, data in memory, 200 image uploads and 1,000 reads a second for 40 s with those pauses. Three runs of each build, alternating; no request failed.

| link | form | p50 | p95 | p99 | p99.9 | nodes' CPU seconds | link bytes per byte |
|---|---|---|---|---|---|---|---|
| 20 ms | two | 23 to 24 | 53 to 57 | 91 to 92 | 129 to 133 | 62 to 65 | 1.02 |
| 20 ms | three, no resend | 23 to 25 | 30 to 39 | 78 to 87 | 115 to 130 | 70 to 71; 118 once | 1.00 |
| 20 ms | three | 23 to 24 | 31 to 34 | **71 to 73** | 110 to 112 | 70 to 77 | 1.02 to 1.03 |
| 60 ms | two | 63 to 64 | 93 to 97 | 165 to 166 | 175 to 185 | 60 to 65 | 1.01 to 1.02 |
| 60 ms | three, no resend | 63 to 65 | 71 to 83 | 126 to 132 | 160 to 175 | 70; 114 once | 1.00 |
| 60 ms | three | 63 to 64 | 75 to 81 | **122 to 127** | 153 to 155 | 72 to 75 | 1.04 |

Both limits are missed. The simulation's 56 ms was too low: the pauses of the upload's own gateway alone give a p99 of about 69 and 114 ms (calculated: 0.38 pauses a second, each of which delays the uploads that are in progress or arrive).
So the stores and the relay now add 3 and 10 ms. A local handoff would not help with the gateway either, and was not built. Only an earlier hedge of the client can.

## The link

`haystore-lab link` at 60 ms for 25 s, three runs, the three builds side by side on four cores each. The earlier build also lacks unrelated changes to the overload of the link.

| case | figure | before | two | three |
|---|---|---|---|---|
| `clean-17` | image p99 | 123 to 127 | 123 to 129 | 76 to 123 |
| `clean-17` | link bytes per byte | 1.06 | 1.06 | 1.06; 1.14 once |
| `loss-0.1-17` | image p99 | 74 to 79 | 74 to 91 | 74 to 76 |
| `loss-0.1-17` | clip p50 | 223 to 234 | 241 to 269 | **235 to 396** |
| `loss-0.1-17` | CPU ms per upload | 15.6 to 17.6 | 15.0 to 17.5 | 19.2 to 22.9 |
| `narrow-competitor` | the competitor's share | 6.1 to 11.2% | 5.0 to 10.4% | **4.2 to 8.6%** |
| `narrow-competitor` | failed uploads of 6,637 | 299 to 359 | 422 to 504 | 361 to 474 |
| `narrow-competitor` | clip p50, s | 32 to 35 | 5 to 8 | 7 to 24 |

## Disks

Open volumes write 6.0 bytes for each byte uploaded instead of 4.07. On emulated hard disks without flash (`no-flash-writes@10`, one run of 20 s each on a busy machine), an upload took 92 ms of write time instead of 59, and the image p99 was 360 ms against 343.
The runs with flash, and those at 21 requests/s with three replicas, did not finish within their timeouts on five cores each. So the wear of flash is only calculated: one more byte in each site for each byte uploaded.

## The default

It is three in a site of at least seven nodes, after [the run at full size](../../measurements/full-size.md). In the runs above, the p99 falls by a fifth to a quarter, for 13 to 20% more CPU time at one upload in six requests.
They do not support that default for a site without flash, where the one run shows 55% more write time and no gain.
So the default omits a third replica on a disk that is not listed as flash and takes 8 ms to sync. The list alone would not do, because a node with only flash lists none, and neither did the virtual machines that gained most.

## No append that only one machine knows

`erasure-status` stayed `pending` for every later upload while one node was stopped, because its open volumes might hold an unfinished append of the same content.

| the stopped node is | what rules that out |
|---|---|
| only a store of the volume | The writer knows its appends. Its seal now records their number, and its reports then cover them. |
| the writer too | Its own store gets a record only after another store of the site. Those stores' fences then bound what it has. |

| the own store waits for | result |
|---|---|
| the other store's sync | simplest, but two syncs in a row take longer than the link on a hard disk (calculated: 70 ms against 55) |
| a receipt for each record | one more message for every upload |
| **the sync if that takes under 2 ms, and otherwise a receipt** | chosen. A store then also finishes its queue when the writer's connection breaks, and a fence reports the records that it had to drop. |

With two replicas, the runs above had a p99 of 91 to 100 ms and 61 to 63 CPU seconds (97 once) before this change, so it costs nothing measurable there.
