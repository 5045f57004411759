# Flash under a burst of uploads

## Problem

With three write replicas, `flash-25ms` had an upload p99 of 203 ms instead of 42, and `flash-40ms` at 110 failed 42 to 58 open volumes with either number. On the aged benchmark, 12 to 13% of the image reads reached
hard disks with routing and the cache, where 8.7% was computed. [The runs](../../measurements/version-6-disks.md#seal-requests) sampled each flash disk, and a temporary build traced each disk operation.

| symptom | guess | cause |
|---|---|---|
| slow uploads with three replicas | a busy host, or 24 open replicas on a disk that holds 16 full volumes | The benchmark's load filled the flash and failed every volume. Their successors opened on hard disks, and **stayed there with half of the flash free**: 23 open replicas per node, and none on flash. A fallback volume ended only at 1 GiB, and a spare never. |
| flash fills at 110 | too few job slots, or a late start | With the cores over 40% busy, a flash disk got a hard disk's 50 MB/s of background work, and was asked for as much. Its queue was busy 83% of the time. The removal of a third replica also waited for two verifications at a scrub's priority. |
| too many reads on hard disks | purges at the peak | Image fragments had **30% of the flash instead of 65%**. The load's bursts had evicted them to make room for volumes that were about to leave anyway, and nothing returns to flash. |

## Seal requests

A store adds a flag to its confirmations. The writer treats the volume as nearly full, opens a successor on other stores, and only then stops appending. No upload is repeated, and in a full site the volume goes on.

| the store requests the seal if | so that it cannot repeat without end |
|---|---|
| its disk has room for half a new volume; on flash, less the last second's uploads | A replica gets half of the space that it found. The directory needs a whole volume, and deducts two seconds. |
| open replicas take half of a flash disk | Only the largest are asked. |
| the replica is on a hard disk, and the node's flash has room for two volumes | The flash must have lacked that room while the replica was open. |

| rejected on paper | reason |
|---|---|
| reserve each open volume's full size | Spares are nearly empty for days. The benchmark's volumes would shrink below `convert_min_size`. |
| size volumes by the flash disk | The same, and it helps neither with a burst nor with a fallback. |
| the directory seals by a fence | It fails the appends in flight, and marks the stores as failing. |
| advice in the reply to the writer's report of counts | That directory knows only its own site's disks, and would be up to 4 s late. |
| end a fallback volume after a minute | It leaves a small volume each minute while flash stays full. |

The first version had no term for the last second's uploads. It failed no volume in the measured runs, but 24 and 43 in the load, which is ten times faster.

## Demotion

| change | alone |
|---|---|
| Rewrites on a flash tier get twice `max_share` of its time, whatever the cores' load. | At 110, no volume opened on a hard disk instead of 5 replicas per node, and the upload p99 was 57 ms instead of 182. |
| The verification before a removal has a rewrite's priority. | not measured |
| Twice the excess is demoted only if the site's flash is short in sum, and a replica that awaits its conversion counts in full. | Image fragments kept 55% of the flash instead of 30%. The two were measured together. |

Starting earlier by the upload rate was rejected on paper: it would lower the flash's fill in every burst, and evict more images.
Moving fragments back to flash would repair any eviction, and fill a new flash disk too. It is not built.
