# Purging in place

## Problem

An old image volume loses about 47 needles, or 7 MB, in each erase cycle. Removing them took a rewrite of the whole stripe, and rewrites caused 705 of the
737 TB that a full disk transferred in a simulated year. It is rated for 550.

## Options

| option | why or why not |
|---|---|
| clone each fragment by reflink, and patch the clone as a new stripe | Stripes stay immutable, but ext4 has no reflinks. |
| two-phase commit over six holders, with an undo record | The undo record holds the deleted bytes, and a decode still meets holders on both sides of the commit. |
| add the needle's difference to the parity | Half the reads, but it is not idempotent, carries bit rot forward, and cannot repair parity once the needle is gone. |
| **encode the range again, parity first, each shard with a redo intent** | Chosen. No state spans holders, and every call may be repeated, also by a deposed leader. |

Only the last was built. Its order is what makes it simple: until both parity fragments have lost a needle, the data fragment has it, so a decoder can update
any lagging input in memory. If that fragment is absent, the leading parity needs only the blank record.

- **A blank record has a header.** With plain zeros, a scan after the loss of the index file could not tell a purge from damage. Parity encodes the header too, so a stripe at rest is an ordinary codeword.
- **The intent has whole 4 KiB blocks,** because packed neighbours and parity checksums share blocks with the purged range. It is in the index file, which a mount reads anyway.
- **The directory keeps a count and a hash for each shard,** not the set. That finds an old disk by the existing inventory, in 8 bytes.
- **`admin erase` commits a mark for each needle.** A plain request would end with its leader. It would also break the planner's counts: one erased needle in the trash would hide one overdue needle outside it.

## The model

`TestPurgeModelKeepsRedundancyInEveryState` visits all 637 states of three overlapping purges and any rollbacks. It decodes real bytes without each of the 15 pairs of fragments.

| naive protocol | first violation |
|---|---|
| data before parity; data after one parity | a live neighbour does not decode without two data fragments |
| no intent; a decoder that ignores purges | the same, once one parity has changed |
| an old parity disk counts as redundancy | the same |
| `erased` asks only the data fragments | the needle decodes from old parity |

`TestPurgeSurvivesAPowerLossAtEachStep` repeats that on real stores, at 50 points. The store tests found one bug: a scrub could not repair a blank record.
A model testing the cluster found another: after `admin compact` had dropped trash, the counts hid a marked needle, and `admin erase` waited for the retention.
It also found that the index file of a purged version 1 shard did not parse. The scan at the next mount had hidden that from the tests.

The decoder's case of an absent fragment beside lagging parity assumes two parity fragments. With three, two such ranges can overlap, and have to be split first.

## Measurements

`BenchmarkPurgeTransfer` takes the kernel's counts for one site on ext4. Each row is one run.

| volume | deleted | in place | for each deleted byte | rewrite |
|---|---|---|---|---|
| 1,188 MiB of images | 47 | 175 MB | 28 | 5,011 MB |
| 907 MiB of images | 47 | 182 MB | 28 | 3,803 MB |
| 870 MiB of clips | 2 | 147 MB | 24 | 3,634 MB |

Each parity holder reads the whole neighbouring needles of three fragments, so a purge costs as much as a rewrite at about 15% garbage. The simulation charges 26 bytes for each deleted one.
Its worst year has 304 TB for a disk that is 81% full. Scaled to 100%, the first two years miss the target of 350. Encoding both parities from one read would save about 40% of the purges' 35 TB.

`BenchmarkEraseAccount` erased 1,000 photos in 165 s, on three cores that three other tests shared. At that rate 5,000 take 14 minutes. Three runs with 5,000 volumes on nine cores each were stopped after 450 s, still in their setup.

The frozen archives of versions 1, 2 and 3 were each erased from once, which patched over 200 of their shards, and then read without two nodes at a time.

## The simulation of a full site

With purges in place, `TestSiteWithMixedDisksRunsAtNinetyPercentAndLosesTwoRacks` failed, so the short simulations at first kept purging by rewrites. The causes were differences between the model and the scheduler.
The product, and the test's limits, workload and seed, are unchanged. Each row is one run, and includes the kept rows above it.

| change | fullest disk (limit 99%) | oldest unerased delete after two racks are lost (limit 30 days) |
|---|---|---|
| purges in place | 99.9% | not reached |
| Wrong guess, not kept: a compaction avoids its own disk above 95%. | 99.1% | not reached |
| A completed move is followed by further proposals, as in `rebalancer.recordCompletion`. | 96.5% | 35.4 days |
| A queued volume keeps the planner's timer, as in `Scheduler.startWork`. That was not the cause. | 96.7% | 35.5 and 34.6 days |
| A destroyed disk holds no deleted bytes. Data fragments count too, not only parity. | | 28.3 days |
| Demoted volumes are examined in sorted order. Three runs are now identical. | 97.2% | 28.3 days |

**The full disks.** A new rack takes only one fragment of each new stripe, so the old disks, large and small, keep filling unless shards move. The model proposed moves every six hours, of which the new rack's job slots admit eight.
The scheduler proposes more 100 ms after each move, and the model now after 10 minutes. Probably the monthly rewrites had moved enough fragments to hide that. A site near 90% therefore depends on rebalancing. The test takes about twice as long.

**The 35 days.** In each of eight sampled late volumes, only a parity fragment in a destroyed rack lacked the purge. A rewrite removes such a record, and a purge in place does not.
The directory also counts that fragment until its repair, so `HaystoreErasureOverdue` can fire then.
