# Start time and memory of a store

## Problem

A store with 50 million needles must serve all volumes within 2 s of a crash, in at most 2 resident bytes per needle.

## Design

`Open` only locks the disks, so the node can register at once. `Run` opens 32 copies at a time on each disk, and each
is subscribed and served as soon as it is open. Tombstones are not stored on the node: they have to be confirmed by a
directory before the first read anyway, and at one bit per needle all of them are about 6 MB. The inventory is sent only
after the whole disk is mounted, because the directory takes a copy that it lacks as lost.

## Measurement

`BenchmarkColdStart -needles 50000000`: real files (25.6 GB), 1,600 volumes of 31,250 needles of 512 bytes, 25% deleted
at random, and eight volumes without an index file (16 MB to scan in each). The time runs from `Open` until every volume
has a lease, from a fake directory over loopback TLS. One needle of each volume is then checked. The machine was a
32-core EPYC VM with a load average of about 12.

| run | start | heap per needle | resident per needle |
|---|---|---|---|
| 1 | 308 ms | 0.489 B | 0.570 B |
| 2 | 384 ms | 0.486 B | 0.531 B |
| 3 | 357 ms | 0.486 B | 0.517 B |

An earlier set started in 386, 347 and 358 ms. Its second and third runs showed 0.002 bytes per needle, because the
previous store was freed between the two heap readings; the benchmark now drops it first.

What these figures do not show:

- Needles of equal, minimal size are the index's best case. Images need more bits per offset.
- Memory is the growth of the process after a forced collection. Between collections Go's heap may be twice as large.
- File data was evicted from the VM's page cache, but inodes stayed cached and the host probably caches the virtual disk.
  A hard disk needs at least one seek per index file: by estimate 1 to 2 s for the 133 copies on each of twelve disks.
- The real directory reads tombstones from its own disk, which the fake does not.

## A lost index of a large copy

Deleting the index file of an 8.4 GB copy on a disk capped at 150 MiB/s showed a fault that the scan benchmark could
not. The whole scan, 68 s in each of three runs, counted as one pending operation. The directory marked the disk suspect
after 2 s and down after 40 s, which after the repair grace would rebuild every copy on it, for a lost file of 4 KB. The
mount now counts as pending only since its last read. In three more runs (69 s each) the node was healthy 45 s into the scan.

Fetching the index from a peer was not built. A store does not know its peers, only some have the same offsets (not
another generation, nor a stripe), and an original's intact end, on which sealing relies, can come only from its own
bytes. No read failed during the scan, so the gain would be five minutes of one replica after a rare fault. A scan of the
headers alone would take a seek per 150 KB image, which is slower than reading everything.
