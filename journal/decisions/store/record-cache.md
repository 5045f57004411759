# The record cache

## Problem

A buffered append allocates and fills page-cache pages, and each read then copies them out again with a system call.
Direct appends are cheaper, but send every first read to the disk ([volume-io.md](volume-io.md)). A cache in the
process gives direct appends without that read.

## First attempt: keep the append's buffer

Commit `2c81fc8` kept the pooled buffer in which each record arrived. Single runs with 256 MiB, under a memory limit:

| | cache | page cache |
|---|---|---|
| 3,000 requests/s | 969 µs, read p99 10 ms | 1,047 µs, 73 ms |
| saturated | 910 µs; 11% of reads missed | 793 µs |

Nodes took 457 to 517 MB. The likely cause is that evicted buffers joined free lists of up to 256 MiB.

## Choice: one ring

A direct write needs one aligned copy of its batch anyway, so that copy is made in a ring of huge pages and becomes the
cache entry. The ring is outside the Go heap and has a fixed size. It is overwritten in order, and passes over extents that a
slow download still references. One page-cache hit in eight copies an older record in. Reads verify cached bytes as they
verify any others; [a faster CRC](checksum.md) was preferred to trusting memory.

The mix at 5,000/s on 4 cores of an idle VM, alternating, at `f6730f7`:

| | requests per CPU second | read p99 ms | upload p99 ms |
|---|---|---|---|
| ring that holds all the data | 1,886; 2,043; 2,005 | 8.6; 4.5; 9.6 | 57; 45; 60 |
| page cache | 1,671; 1,776; 1,755 | 16.8; 7.0; 13.4 | 101; 49; 79 |
| ring of 128 MiB, one run | 1,758 | 8.4 | 55 |

It gains 14%, and a small ring loses nothing on an SSD, so it is on by default, with a third of the memory. Hard disks
were not measured. There a needle that leaves the ring before its first read costs a seek, which a page cache with
more memory might have saved; `store.cache_size = 0` restores that.

The ring cannot be reclaimed, unlike the page cache. [memory-limit](../system/memory-limit.md) sizes it for a small node.

## First touches

Some VMs get memory from their host at its first use, at 2 to 4 ms per MB. That took 28 to 46% of node CPU under
buffered appends, for SeaweedFS too, and 43% during the ring's first pass. It makes short runs on new clusters erratic.
A goroutine now faults the ring in ahead of its cursor. That moves the wait off the appends but saves no CPU, and has no
measurement of its own. The comparisons write to a tmpfs and free it first, so that neither system pays this cost.

## Sending without a copy

See [zero-copy.md](zero-copy.md).
