# The flash cache, routing by ID and paced purges

A model that did not write the code read it, ran it under faults and mutated it. It found no wrong byte, no loss and no false `erased`.

## Found

| where | defect | fix |
|---|---|---|
| `deploy/cdn-routing-nginx.conf` | With one site dark, one error of the other as a backup, or three as the first server, made nginx answer 502 for half of the IDs for 10 s. | No backup is excluded, and each site is its own last backup. The CDN's test failed before. |
| the simulator's `checkRemoval` | It lacked the rule for partial stripes. In seed 19 at 87fdb023, a stripe and its successor lost the same parity with one disk, and the directory rightly removed the earlier one. | It accepts a later stripe with the needle, all data fragments and at least as many fragments. That seed and a second one now pass, and a unit test has eight cases that it must refuse. |

## Tried

| test | result |
|---|---|
| 6 nodes, about 7,000 reads: all flash disks dead, all nodes killed, a compaction, a power loss with shrunken flash, a replaced flash disk, a restore with `cache-keys` present | No read failed. Both erased objects had been cached, and left no key. After the restore, the status stayed `pending` until the replaced disk was confirmed destroyed. |
| the Go client with `RouteReadsFromSite`: 190 reads, and 380 with site b killed | no failure; the slowest took 31 ms |
| upgrade from version 5 (all processes at once) onto flash disks of 12 MiB that needed demotion | Demotion made room and the cache filled. No read of 3,014 failed. |
| `admin seal --all --wait` under 60 readers, with 100 ms added to each disk operation | 0.3 s; a graceful restart took 8 s |
| 72 seeds with `flash-cache` and `erasure-status`, 1,518 faults: lost, old, returning, added, full, read-only and hung disks, drains, power loss, lost directories | only the checker's failure above |
| `TestFlashCacheServesNoStaleBytesAndKeepsNoKeyOfAnErasedObject`, new, on real processes | 20 of 20 runs passed; it fails if purges and removals keep the keys |
| concurrent purges on both parity holders, whose shared reads never expire | the stripe stays a codeword |

## Mutations

Of 24 mutations, the authors' tests of the feature caught 17. New tests catch six more: no bypass of a stalled flash disk, growth on a full one, a key kept for a shard on another disk,
a proof of erasure before the key table's sync, demotion without the weight of routed reads, and that weight applied to conversions. Sharing the reads of parity fragments still survives.
The CDN's test was not mutated.

Both changed tests are as strict as before. `TestPurgeSurvivesAPowerLossAtEachStep` has 9 steps because the last directory sync is gone, and fails without the sync of the intent's directory or of the data file.
`TestPurgeDuringAScrubIsNoDamage` fails without `dismissPurgedRanges`.

## Not tried, and leads

- No real or emulated hard disk, no expiring object in the cache on real processes, and no site that drops packets behind the routing CDN.
- With `hasMoreFragmentsThanKept` removed from the planner, 30 seeds with lost disks and files passed. The simulator seldom damages only the later of two stripes.
- A hit does not apply `MaxWait`. Reads that reach a hung flash disk in its first 500 ms block until the gateway hedges.
- If a read-only hard disk has lost a shard's file, its mount cannot erase that shard's keys, and only logs a warning. Whether `erased` can follow was not staged.
