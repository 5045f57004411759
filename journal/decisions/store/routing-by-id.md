# Different old images on each site's flash

## Problem

Both sites kept the same 22 days of images on flash, and 13.5% of the image reads reached hard disks under the steep curve. [That share](flash-for-images.md) sets the p99:
at 100 requests/s per disk it was 28 to 29 ms, against a limit of 25. If each ID is read in one site, the two sites can keep different images.

## Choices

| question | rejected | chosen |
|---|---|---|
| the rule | The site that created the volume: if most uploads go to one site, so do most reads. The counter's lowest bit: a gateway opens its primary and spare volumes in a fixed order. | the parity of the bits of the counter's last hexadecimal digit, which is even for strides of 1, 2, 4 and 8, and still one character class |
| who turns it on | A setting of the directory. On, it costs a cluster with unrouted reads 6 points; off, nobody gains; and it cannot follow a partial rollout. | Nobody. Flash disks count their image reads for each half, and demotion weights the age of the half that is seldom read. |
| finer statistics | A read rate for each volume would follow any rule, but needs a report for each volume, and a history that survives elections. | two counters for each disk, which the stores keep |
| the other half | none of it on flash: a dark site sends 55% of the reads to hard disks | a ninth of the flash at least |
| the weight | the ratio of the reads, which turns a random imbalance of a few volumes into early demotions | half the ratio, so nothing changes below 2:1 |

The cluster never checks which site gets which half, so an inverted rule works too.

## What the weight does

Computed from the two age curves, for 44 days of flash in both sites together, in % of image reads on hard disks. A dark site has the share of unrouted reads.

| weight | days: own half; other half | steep: routed | 80% routed | unrouted | f4: routed | 80% routed | unrouted |
|---|---|---|---|---|---|---|---|
| 1 | 22; 22 | 13.5 | 13.5 | 13.5 | 62.4 | 62.4 | 62.4 |
| 2 | 29; 15 | 11.5 | 12.0 | 14.1 | 59.3 | 60.0 | 62.7 |
| 4 | 35; 9 | 10.4 | 11.5 | 16.1 | 57.2 | 58.5 | 63.6 |
| **8, the limit** | 39; 5 | 9.7 | 11.7 | 19.5 | 56.0 | 57.8 | 64.9 |
| unlimited | 44; 0 | 9.1 | 18.2 | 54.5 | 54.6 | 59.1 | 77.3 |

With 80% routed the ratio is 9 and the weight 4.5, which is near that column's best. [flash-cache](flash-cache.md#on-the-aged-benchmark) has the measurements of both designs.

## What failed

The first version counted the reads of hard disks too. The benchmark's cold objects are read in both sites, as an export would read them. They diluted the ratio, and the sites' flash
held their halves at only 4.5:1 and 2.7:1. Those reads say nothing about the images that are still on flash, so only flash disks count now.
