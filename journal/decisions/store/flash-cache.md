# A read cache on flash

## Problem

Flash keeps images by age, although the most popular old image is read more often than the median young one. [An earlier simulation](flash-for-images.md#the-read-cache) promised
2.5 points of the 13.9% of reads on hard disks. What stopped it was erasure: a copy that lasts for months, on another disk than its shard.

## Erasure

| option | why not |
|---|---|
| plain records, overwritten by the purge | A flash disk that is absent, hung or removed keeps bytes that the directory has no record of. Each purge would wait for two disks. |
| record cached copies in the directory | a row for each image, or a second kind of shard in every audit |
| encrypt under a key in memory | Each rolling upgrade would empty caches that take weeks to fill. |
| one key for each hard disk | The purge still needs the flash disk, or else destroys the whole cache. |
| **a key for each record, in a table on the shard's disk** | chosen |

The ring then needs no sync, no index and no recovery: whatever is wrong with it fails authentication. The table has a key only while a shard on the same disk has the needle, so
`erasure-status` needs no new question, and a node that is down stays `pending` for its shards. A key for each *object* was rejected for its rows and backups; these keys are local and disposable.
The hard disk pays one buffered write of 64 bytes for an admission, and a sync for a purge only if its volume has had an eviction since the last one.

The model in `model_test.go` catches five seeded bugs, and the simulator's `flash-cache` two. **The model also found a real one:** a failed table was removed, the sync of its directory failed,
and the process crashed. The next one saw no table and purged, and a power loss brought the keys back. A start without a table now syncs the directory.

## Admission

A simulation of 400 images a day over five years, with a log-normal popularity (sigma 1.5), exact counts, and the ring's eviction. The table has the % of image reads on hard disks with
0, 10, 20 and 40% of the images' flash as a cache. Counts halve after 8 or 32 reads for each entry; each cell has the better of the two.

| curve; reads of an image in a site; days of flash | counts only the hard disk's reads, **as built** | also those from flash | also fills at demotion | as built, without popularity |
|---|---|---|---|---|
| steep; 7; 22 | 13.5, 12.4, 12.5, 13.7 | 11.7, 11.4, 11.9 | 11.3, 10.8, 11.7 | 14.1, 14.9, 17.7 |
| steep; 14; 39 (routed) | 9.8, 8.7, 8.7, 9.5 | 8.3, 8.0, 8.3 | 8.0, 7.7, 8.2 | 10.3, 11.0, 12.9 |
| steep; 100; 39 | 9.8, 8.3, 7.8, 7.6 | 8.2, 7.6, 7.2 | 8.2, 7.5, 7.0 | 10.1, 10.7, 12.2 |
| f4; 7; 22 | 62.3, 58.4, 57.0, 55.0 | 57.6, 55.4, 53.3 | 57.4, 55.1, 53.1 | 63.0, 63.7, 65.9 |
| f4; 14; 39 | 56.0, 50.8, 49.2, 47.3 | 50.3, 47.9, 45.5 | 50.1, 47.6, 45.1 | 56.7, 57.6, 60.0 |

- The earlier finding, that a cache which only misses fill loses, does not hold once a record must be read more often than those that it displaces.
- Counting the reads from flash gains up to a point more under the steep curve, and nothing at the benchmark's rates. It needs a demotion that stays on its node, which overrides the balance of the hard disks. It is not built.
- The default is a tenth of the disk, or 13% of the images' flash. It has most of the gain, and costs about 0.7 points if old images have no popularity.
- No run exceeded 0.09 drive writes a day.

`BenchmarkCache`, with the 350,000 entries of one ring, on a busy Xeon and tmpfs: a hit of 150 KB takes 61 µs, a miss 0.9 µs, a purge's search 6 ms, and the load 0.2 s.
