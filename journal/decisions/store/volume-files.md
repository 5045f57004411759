# A copy's files, its index and its recovery

## Problem

A store holds about 53 million needles in 1,600 to tens of thousands of copies. It must keep their index in at most 2 bytes
per needle, mount within 2 s, switch to a job's output in one step, and never take damage for the end of a file.

## Files

| option | why not |
|---|---|
| one file, with the index as a trailer | a mount reads both ends of every large file, and an open original still needs a checkpoint elsewhere |
| one catalog per disk | the fastest mount, but a second source of truth with its own log and compaction |
| **a data file and a derived index file** | chosen |

These were compared on paper only. The index file repeats the superblock, so a mount is one `stat` and one small read per
copy, and either file's metadata can be restored from the other. Two files usually mean two renames, with a stale index in
between. Here names are never reused, the index file is written first, and only the data file's rename counts.

A parity fragment's block checksums and four indexes stay in its trailer, on the disk. Keeping the indexes resident would
triple a site's index memory for the sake of degraded reads, so they load on first use. Descriptors open on the first
read, and at most 1,024 per disk are kept.

## Index

Elias-Fano needs about `2 + log2(mean gap)` bits: 10.2 for images in 512-byte units. Bit-packed lengths would pay for the
largest record of each block, and were not built. Blocks of 128 add half a bit for their entries, and make the index
append-only: a reader's snapshot shares the builder's finished blocks and takes no lock.

## Measured

On a 32-core AMD EPYC VM at load averages of 35 to 85 from other work, so the times are upper bounds. Three runs each, from
`go test -run '^$' -bench . ./internal/index` and `go test -run '^$' -bench 'Mount|Scan' -benchtime 1x ./internal/volume`.

| log-normal images, mean 150 KB | heap bytes per needle | time |
|---|---|---|
| index alone, 1 million | 1.41 | 134, 213, 128 ns per dependent random lookup |
| index alone, 50 million | 1.40 | 720, 756, 672 ns |
| index alone, 500 million | 1.40 | 1321, 1407, 1316 ns |
| append and snapshot | | 588, 563, 592 ns |
| mount of 50 million in 1,600 copies | 1.58 | 113, 92, 75 ms |
| mount of 50 million in 30,000 copies | 1.80 | 893, 922, 907 ms |

The mounts had their index files evicted from the page cache, but not their inodes. Their heap includes each copy's
structures and the allocator's rounding.

A rebuild by scan verifies every byte. With 2 MiB of read-ahead it ran at 940, 765, 939 MB/s, against 1636, 1280, 1559 for
plain direct reads: it does not overlap reading with checksums, and it reads a record that straddles its window twice. With
6 MiB, in a busier minute, it ran at 791, 962, 860 against 1328, 1127, 879. That is 35 to 45 s for a full volume here.

## Torn append or bit rot

After a power loss the sectors of the last batch survive in any order, so a valid record can follow a bad one. Bit rot
looks the same, and records carry no batch boundary because they are identical in every copy.

- Cutting the file at the bad record hides acknowledged needles if it was rot.
- Counting through the last valid record can seal a volume over a needle that no replica has intact, and every later job on
  that volume would fail.
- A commit mark after each sync would settle it, at one more write and seek per batch.

The copy does both of the first two. It serves up to the last valid record (`End`), and testifies for sealing up to the
first bad one after its checkpoint (`IntactEnd`). A restarted original's testimony is only one of at least three ([seal-quorum.md](seal-quorum.md)), of which
the longest wins, so rot in one cannot shorten the volume.

## Gaps

The first design gave a gap's bytes to its first needle and length zero to the rest. But jobs read indexes over the network,
and take length zero as dropped, so a compaction would have skipped live needles. Now each needle in a gap gets 512 bytes
and the last gets the remainder, and a patch moves the boundary. A compacted copy whose gap is too small for that, or whose
scan misses more needles than its superblock says were dropped, refuses to mount and is rebuilt from other copies.

## Checking the tests

Eleven bugs were seeded one at a time: eight skipped syncs, a retry after a failed sync, a commit without verification and a
scan without verification. The tests caught ten. The missing directory sync at mount survived, because recovering an original
syncs the directory anyway. `TestMountMakesListedCopiesDurable` now catches it with a built copy.
