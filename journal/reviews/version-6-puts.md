# Version 6: a PUT in one round trip

Does [the protocol](../decisions/directory/one-round-trip.md) lose an object or a name, or give a wrong answer?

## The name log

A site acknowledges a pushed response after its own log's sync. The sender logs the write only when the push's response arrives. If the acknowledging site is lost in
between, only the sender's table has the write. A later loss of that table then lost an acknowledged write or delete that the surviving site could have logged.
Cluster version 5 had promised otherwise.
On real processes, with a link of 400 ms that stops carrying site a's packets 0.6 s before that site is killed, site b's logs lacked 10 of 104 acknowledged PUTs. With the fix they lacked none of 107.

| option | result |
|---|---|
| Acknowledge after both logs | Rejected: it is the second round trip. |
| The sender logs before each push | Rejected: a further sync in each write, and twice the log. |
| The sender logs its outbox after a failure, as ordinary rows | Rejected: every restore would replay writes that a rollback has abandoned, and whose objects are discarded. |
| **The same, with a flag** | Chosen. Only a restore with incomplete logs replays them, unless a later write of that group is confirmed. |

Two cases remain. A write is lost if the sender's table is lost within 2 s of the other site. An abandoned write is replayed if its group rolls back, confirms no further write, and is then restored with `--accept-incomplete`.

## Other fixes

| fault | evidence |
|---|---|
| A delegation loaded its required version after its view, so a PUT could get the 503 for lost names. A peer's lookup had the same order. | An overload gave that 503. With a pause of 15 ms between the two, 64 of 160 offers failed before the fix, and none after it. No committed test has that pause. |
| A repair push has no position, and made a leader count as caught up. | Read in the code; no test |
| A write that a split had repeated could answer `NotLeader`, after which a decline would free a bound needle. | Read in the code; no test |

Another model read these three fixes (`4ecfad96`, `8ee1224b`), ran nothing, and found them right:

- The gateway takes only `NotLeader` and `ErrRangeNotHeld` for attempts without an effect. A repeated write now returns neither, since only the search for its leader gives the second.
- Only the comparison sends repairs, and it sets the flag.
- The order of the two loads is that of an ordinary write. `checkWriteMarks`, trimming and a split still load the version last, which can only delay a check, a pass or a verification.

## Runs

All ran on three cores of a machine with a load of 100 to 260. The recorder checks necessary conditions of linearizability for each key.

| run | requests | result |
|---|---|---|
| 56 kills, pauses, isolations, elections and cuts in either direction, on 20 ms | 116,000 | No wrong answer, also from one site less a machine |
| an upgrade from `6e95e61a`, its rollback, and an upgrade with the commit: 52 restarts | 32,000 | No wrong answer, and no S3 write with a 5xx |
| 41 faults on 60 ms, with 7 requests to split, trimming every 2 s, and 3 directories on old disks | 68,000 | No wrong answer. In one cut, native and S3 writes were refused after 2.3 s. The final sweep is void, because site b was killed while site a merged. |
| the sending site and one more machine killed during PUTs, 6 times | 596 acknowledged | Each acknowledged or listed key was readable. |
| the simulator's `s3-puts` with `splits`, `trimming`, `rollback-ranges` or `restore` | 6 seeds | passed |

A seeded bug fails each of `TestOffersOfAHotKeyDoNotQueue`, `TestOfferSucceedsWithABaseFromBeforeARebuild`, `TestPushCarriesTheResponseToAWriteOfTheOtherSite` and `TestCommitDoesNotWaitForTheOffer`.

Not tried: a migration, lifecycle rules and erasure by name beside offers, slow remote disks outside the simulator, and a seeded bug in `drainWrites`. The order of batched lookups was only read.

## Leads

- The S3 mix still collapses when all servers share two cores. It served 2,800 requests a second in a closed loop, and 420 to 910 at an offered 6,000; the build before the batches served 980.
  The gateways refused with `SlowDown`, and the generators lacked CPU, so this says nothing about a saturated table. Requests succeeded again once the load fell.
- A needle that the table acknowledges before its writer has the confirmations does not raise the volume's minimum length. Only a later needle or the seal covers it.
- In the first run, most S3 writes failed for 8 s after the last fault, with pushes of 100 to 800 ms and a further election. The machine's load is the likely cause.
