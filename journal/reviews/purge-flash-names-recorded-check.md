# A recorded check of purges in place, flash and names

A model that did not write the code recorded every request to local clusters under faults, and checked the records against the manual.
**It found no loss, and [one wrong answer](../bugs/uploads/repeated-part-fails-completion.md), which is fixed.**

## Method

The binaries were unchanged. Each node had a flash disk, and all data was on tmpfs. `erase_deadline` was 40 or 60 s, and `table.garbage_delay` 5 s except in run 3.
The load had plain, keyed, signed and tus uploads, the Go client with direct reads, and erasure requests. Its S3 part had overwrites, three concurrent writers for each condition, copies, deletes, multipart uploads and paged listings.
Each run ended with the loss of a site and a node, and a read of every ID and name. Other work kept the load average between 20 and 290 on 32 cores.

| run | commit | nodes | requests | faults |
|---|---|---|---|---|
| 1 | `dce09de7` | 2 x 7 | 93,873 | 15, two at a time: kills, pauses and partitions |
| 2 | `e11679eb` and the fix | 2 x 7 | 103,797 | 30, two at a time: also one-way cuts, emptied members and a kill of every process |
| 3 | `0bd3ce0`, `48afb398` | 2 x 7 | 26,282 | 72 restarts: a rolling upgrade, its rollback, and an upgrade with the commit |
| 4 | `c10a7d14` | 2 x 8 | 171,615 | 23, one at a time: also nodes with empty and old disks |
| 5 | `d1b37b5d` | 2 x 7 | 62,033 | 10, two at a time: cuts of up to 50 s and isolated restarts, with immediate demotion. Starved; most writes got 503. |

The checker detected all 24 corruptions of its self-test.

## Results

| promise | result |
|---|---|
| P1 | Every live ID and name was readable after each final loss. |
| P2, P3, also through the Go client; one ID for each key | no violation |
| P4 | No write was acknowledged during a cut, or refused later than 2 s. Reads failed during a cut only with a second fault. |
| reads and listings see every acknowledged write of a name | no stale value, refused value or false 404 |
| conditional writes | 5,306 succeeded and 11,014 got 412. No condition had two winners, and no 412 was false. |
| multipart uploads | Run 1 had 48 false `InvalidPart`s, and the runs with the fix had none. |
| `erased`, against an immediate scan of the disks | Of 811 scanned contents, 783 were absent. The others each had another ID that was not reported as erased. |
| `erase_deadline` | Of 9,077 contents, 202 remained with an ID whose delete was not acknowledged or not due, and nine as unacknowledged objects or tus chunks. |
| erasures complete | In run 1 one volume's unread appends kept most erasures `pending`. The final checks since `da1e1761` had no such case. |
| an erasure keeps the rest of the trash | no violation |
| upgrade and rollback | No request failed because of them. |

## Leads

- In run 5, which lost no disk, three starved nodes "reported tombstones that a directory lacked". `recover --since` then called the history before that time incomplete, and exited with 1. That was [a bug](../bugs/deletes/tombstone-in-transit-ends-history.md).
- In run 4 the duplicate of a disconnected keyed upload was live 130 s after the winner's delete, although its gateway had kept running. Two nodes of the other site were down at the upload, which [may explain it](../../docs/design/upload-outcomes.md#discards).
  Not reproduced: with two such nodes killed or emptied, none of 675 keyed uploads under early disconnects had a live duplicate 3 s after its delete. Run 4 also had old and empty disks, after which a register that may have lost a change keeps its duplicate by design.
- While one leader is paused or isolated, S3 writes get 503 for up to 2 s, with the misleading message "the other site is unreachable".
- `recover --since` without `--deleted-by` selects thousands of IDs that no native client had, presumably those of replaced names.

## Not covered

Power loss, clock steps, old disks of members, full flash, deletes of buckets, presigned URLs, load balancers and peak rates.
The S3 client was the recorder's own, and erasures used the admin API. The scan finds a marker in every 4 KiB of plain bytes, but no residue in parity, and did not cover the objects of names.
