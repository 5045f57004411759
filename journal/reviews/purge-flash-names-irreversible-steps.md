# The evidence behind purges, demotions and names

A model that had not written the code read the new mechanisms at a5aea0ac, and staged the absence of their evidence on real processes.
No run lost an object, gave a wrong read or said `erased` too early. Each find passed without its trigger.

| find | failing runs | fix | passing reruns |
|---|---|---|---|
| `admin erase` purged nothing in a shard that had dropped trash, as after `admin compact` or in a rebuilt site. | 3 of 3 | 1d8d005f | 2 |
| A purge made an index file of format 1 unreadable, so the next mount discarded its purge state. The script converted the files to that format. | 2 of 2 | dce09de7 | 1 |
| After a store was killed during uploads, [every later erasure stayed `pending`](../bugs/deletes/removed-tail-blocks-erasures.md). | 4 of 6 | da1e1761 | 5, with 28 rounds |

## What showed nothing

| mechanism | faults | check |
|---|---|---|
| purges in place, 37 rounds | kills at a change of an index file, pauses, old and copied disks, lost index files, a rolled-back directory, drains, conversions, an isolated repair beside old parity, shards of 0bd3ce0 | After `erased`, no file has the bytes, and each stripe's parity equals an independent encoding of its data. Reads work in one site without two nodes, and the other trash is recovered. |
| erasures of each kind | an open volume; large, expiring, recovered and corrupt needles; a job's target killed with a partial file | `erased` only without the bytes |
| the flash tier, one run | 600 MB into seven disks of 96 MiB, then all of them full, then two emptied | uploads, an erasure, the audit and isolated reads |
| names and keys, 23 rounds | old disks of three or five members, also during a cut; `directory recover`; a rebuilt directory; kills and pauses; a `log_size` of 2 KiB | 59,000 reads match the writes, with a `garbage_delay` of 1 s. Each of 1,811 keys has one readable ID. |
| a restore | all processes killed after purges and a multipart completion | no 404 for a name of the backup; a further erasure completes |

## Leads

- By the code, an `admin erase` whose purge keeps failing falls back to a rewrite that yields to a peak. Confirmed and fixed: `TestRewriteAfterFailedPatchesYieldsOnlyWithoutAnEraseMark`.
- A witness misses the name table's last second. The gateway of a write now [saves its mark](../bugs/names/unseen-name-writes-revert.md) before it answers.
- Between a restore and the second site's bootstrap, most reads of names had no answer within 5 s.
- Not staged: a peak, a hung flash disk, a power loss, listings, a rollback of both name tables, and tus uploads. No run verified that the leader used its log archive.
