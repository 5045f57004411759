# What grows in 95 minutes of faults and restarts?

One run of commit 29adde03, which precedes tenants and the substitution of a site. It had 2 x 7 nodes with flash, three members for each directory, tmpfs, no link delay and about 13 requests a second.
Sealing, demotion, conversion, purges, compaction and scrubs turned within minutes. Of its 143 faults, 84 were steps of rolling restarts. Two nodes and one member of each site were never restarted.

The record has 94,279 requests, including a last read of every object without one site and one more node. A model-written checker found no loss and no wrong answer.

| median of each third | first | middle | last | |
|---|---|---|---|---|
| a node's resident memory, MiB | 147 | 166 | 165 | levels off |
| its goroutines | 284 | 325 | 323 | levels off |
| its sockets; open files | 146; 42 | 164; 61 | 160; 59 | level off |
| its live heap, MiB | 30 | 39 | 42 | 32 after the load |
| a member's stored bytes, MiB | 41 | 72 | 72 | levels off |
| its resident memory; live heap, MiB | 139; 50 | 147; 55 | 165; 65 | **grow**, [probably with the Raft log](../bugs/directory/member-heap-grows.md) |
| live objects | 380 | 468 | 428 | |
| routes | 234 | 418 | 536 | **grow** |
| shard files on all hard disks | 1,472 | 3,372 | 4,699 | **grow** |
| p99 of reads; of uploads, ms | 6; 67 | 12; 248 | 13; 269 | nearly level, on a machine that ran other tests |

Files and routes grow faster than the live data. Small volumes are [not packed](../decisions/gateway/upload-gateways.md), and the volumes of tus chunks outlive the run; their shares were not separated.
The lifetimes of keys, upload outcomes and the delete history could not be compressed.

## Finds

- **Fixed:** a node's heap gained 6 MB of page tables in 35 minutes. A fence or erase mark is a tombstone above 2^24, so it made the paged bitmap of its volume 32 to 56 KiB. Marks now have their own sparse bitmap.
- S3 writes got 503 three times while the other site's leader was paused.
- One upload with a key, whose client disconnected while its repeat was running, left a live duplicate. That is not diagnosed. An earlier record had a similar case, which 675 uploads did not reproduce.
- One tus upload stayed `pending` beyond `erase_deadline`, which the manual lists as an exception.
