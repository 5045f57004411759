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
0, 10, 20 and 40% of the images' flash as a cache. Counts halve after 8 or 32 reads for each entry; each figure is the better of the two. The later columns omit the figure for 0%, and the last has only the longer period.

| curve; reads of an image in a site; days of flash | counts only the hard disk's reads, **as built** | also those from flash | also fills at demotion | as built, without popularity |
|---|---|---|---|---|
| steep; 7; 22 | 13.5, 12.4, 12.5, 13.7 | 11.7, 11.4, 11.9 | 11.3, 10.8, 11.7 | 14.1, 14.9, 17.7 |
| steep; 14; 39 (routed) | 9.8, 8.7, 8.7, 9.5 | 8.3, 8.0, 8.3 | 8.0, 7.7, 8.2 | 10.3, 11.0, 12.9 |
| steep; 100; 39 | 9.8, 8.3, 7.8, 7.6 | 8.2, 7.6, 7.2 | 8.2, 7.5, 7.0 | 10.1, 10.7, 12.2 |
| f4; 7; 22 | 62.3, 58.4, 57.0, 55.0 | 57.6, 55.4, 53.3 | 57.4, 55.1, 53.1 | 63.0, 63.7, 65.9 |
| f4; 14; 39 | 56.0, 50.8, 49.2, 47.3 | 50.3, 47.9, 45.5 | 50.1, 47.6, 45.1 | 56.7, 57.6, 60.0 |

- The earlier finding, that a cache which only misses fill loses, does not hold once a record must be read more often than those that it displaces.
- Counting the reads from flash gains up to a point more under the steep curve, and under half a point at the benchmark's rates. It needs a demotion that stays on its node, which overrides the balance of the hard disks. It is not built.
- The default is a tenth of the disk, or 13% of the images' flash. It has most of the gain, and costs about 0.7 points if old images have no popularity.
- No run exceeded 0.09 drive writes a day.

`BenchmarkCache`, with the 350,000 entries of one ring, on a busy Xeon and tmpfs: a hit of 150 KB takes 61 µs, a miss 0.9 µs, a purge's search 6 ms, and the load 0.2 s.

## On the aged benchmark

Four clusters of one build ran side by side on 32 vCPUs, with days of 30 s, `--image-days 48 --aging-reads 14`, and `+popular`. They were loaded under the steep curve, and ran the rows in order.
*Neither* has the cache and the weight of [routing](routing-by-id.md) turned off. The reads were `+routed`, except for *cache*. Each figure is one peak's % of images on hard disks, by the stores' count.

| profile, rate | neither | routing | cache | both |
|---|---|---|---|---|
| steep 100 | 16.7, 16.5, 16.4 | 13.6, 13.8, 13.1 | 15.5, 14.4, 15.1 | 13.1, 11.6, 11.0 |
| steep-4100 150 | 9.3, 8.9 | 7.3, 7.4 | 8.2, 8.4 | 5.9, 6.2 |
| steep 100, without `+popular` | 16.0 | 12.8 | 15.0 | 10.6 |
| f4 30 | 64.2, 65.4 | 59.7, 57.7 | 55.7, 55.6 | 50.7, 51.1 |
| f4-4100 40 | 53.1 | 48.2 | 44.1 | 39.3 |
| steep 100, with reads that stop following the rule | 16.8 | 17.7 | | 18.1 |
| steep dark site 43 | 16.4 | 21.8 | 14.2 | 14.9 |
| f4 dark site 43 | 64.9 | 64.5 | 57.8 | 56.3 |

The image read p99 in ms, at the peak and off-peak. A figure in brackets had a dispatch lag above 3 ms.

| profile, rate | neither | routing | cache | both |
|---|---|---|---|---|
| f4 30, second day | (38.0); 37.4 | 36.8; 38.5 | 37.2; 38.3 | 38.1; 35.1 |
| f4-4100 40 | (47.4); 39.2 | 36.9; 35.6 | 35.7; 36.1 | 35.4; 41.3 |
| steep dark site 43 | 26.7 | 27.0 | (26.0) | 27.7 |
| f4 dark site 43 | 43.3 | 50.3 | 46.9 | 39.7 |

- **Both designs stay.** Routing gains more under the steep curve, the cache more under f4, and their gains add up. Flash took 0.14 to 0.41 drive writes a day, with no trend by design.
- **The steep latencies are not measured.** Four clusters at 100 or 150 saturated the machine: dispatch lags of 5 to 980 ms, and p99s up to 1.7 s in every column. At 150, one peak of *both* had 59 failed requests.
  Only shares can be compared side by side; a latency needs a run of its own.
- A peak lasts 5 s, so a p99 at 30 or 43 rests on about 40 reads. Routing's 50.3 ms in a dark site misses the limit of 50, at the same share as *neither*.
- The cache's gains are upper bounds. The benchmark's few cold objects repeat after some days, and without `+popular` they include those that the cache holds. Under f4 it gains 9 points here, and 4 to 5 in the simulation.
- Routing alone gains 3 points, against 3.8 computed. Reads that ignore the rule lose 1 to 5 points, against 6 computed. A cluster whose reads never followed it is the column *cache*.
- An earlier run of the same plan was lost to an error in the script that summarized it.
