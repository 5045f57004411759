# Uploads whose outcome is unknown

## Problem

With 32 clients that retried at another gateway, one `kill -9` made `erasure-status` say `erased` for 11, 13 and 32 of about 540 objects whose
content was still served under other IDs. Three mechanisms covered parts of this, all in one gateway's memory or files: a file of unsettled
uploads, a watcher in the other site, and lists of unused tus chunks. None covered an upload without a key.

## What cannot be decided

In one execution the gateway dies just before it writes the `201`, and in another just after. Every disk and register is the same in both. The
first needs a delete and the second forbids it, so the object has to stay. The same holds for a `201` that the network loses, where
not even the gateway knows. That one cannot be recorded either, short of a row for every object.

Likewise a register with an expired ID is the same after a failed upload and after a lost `201`. Only the first gateway's memory tells them apart. Without it, the repeat gets `410`.

## Options

Only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| Which needles? | those beyond the minimum length | it counts durable needles, and a keyed upload can still fail seconds later |
| | a marker in the volume after the `201` | its absence proves nothing, and it costs an append |
| | **a count of settled needles, reported 3 to 6 s late** | no upload waits; 0.54, 0.61 and 0.71 µs per upload (`BenchmarkAcknowledgedAppend`, shared cores) |
| How are they found? | search the crashed volumes at each check | calculated: 65,000 more volumes a year, at two crashes per node |
| | **links from the checksum** | the links' sync, backup, restore and expiry already exist; calculated: 100 records per crash at 17 uploads/s |
| A dead writer that is not yet detected? | a time in each heartbeat | needs the time of the delete, or a wait in every check |
| | **ask every writer** | exact and without clocks, but one call per gateway for each batch of 200 IDs; not measured at scale |
| When is a keyed duplicate discarded? | once the register has another object | that [deleted acknowledged objects](../../bugs/time/settler-deletes-acknowledged-after-site-loss.md) when a register forgot |
| | with proof that no holder has restarted | the crashed gateway is often a holder |
| | **when that other object is deleted** | right even if the register has forgotten the first ID, but [not a revocation](../../bugs/uploads/winner-discards-acknowledged-needles.md); one more row until then |

A first draft took any winner. But a revocable one can be discarded by its own gateway, after which a paused writer could still win with the
"duplicate". So the winner becomes irrevocable, and no gateway proposes a needle that may have outlasted the register.

The first version omitted needles that had a tombstone, to keep failures from growing the state. So `erased` still ignored the discarded attempt of
an upload that got 503. Now those are recorded too, and a sweep removes a record once its bytes are gone. It keeps up with fewer than 64 failures a second.

## What each part gains

| part | alone |
|---|---|
| count, records and check | the scenario above leaves no `erased` object on a disk or served |
| the register's name in the needle | the first attempt of a keyed upload is erased with its repeat, and an unrecorded chunk with its object |
| removing the watcher and the file | a keyed upload makes one call across the link and up to three file writes fewer |

## Costs

- A second report per active gateway every 3 s, with its own limit of 200 a second. It could share a command with the minimum lengths.
- One silent gateway, or one unconfirmed volume of a dead one, keeps every erasure `pending`.
- A tus upload with chunks completes only while both directories commit, because its links no longer wait in a file.
- A restarted gateway no longer revokes the expired ID of its failed upload.
- After a restore, a volume's count is the backup's. Only its last 1,024 needles are then recorded, or an hour of uploads would be.

## Parts and unfinished appends

At first `erased` ignored a failed upload's parts, and appends beyond a volume's exact length.

| question | option | verdict |
|---|---|---|
| How does an erased object find a failed upload's parts? | a link to its first part's checksum | exact, but a row and a round trip for every large object |
| | **the declared size** | free for successful uploads. A failure without a size keeps all large objects `pending` until its parts are erased. |
| Who finds the unfinished appends? | each check searches the volumes with a longer shard | calculated: thousands of volumes after one link cut |
| | **each leader records their headers once** | a store that stops between its report and that read keeps every erasure `pending` |

A part now stays unsettled until its upload ends, so a crash during a slow upload records more of that volume's needles.
