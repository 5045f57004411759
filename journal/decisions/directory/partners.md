# Bounding each machine's partners

## Problem

With the other site dark, a replicated volume is lost if both of its machines die. Placement chose pairs at random, so a million
volumes cover 1 - exp(-1,000,000 / 1,124,250) = 59% of all pairs of 1,500 machines. That is the chance that two dead machines lose
some data. The target is 5%. Stripes survive any two failures, so they need no change.

## Options

Only the last was built. The others were rejected on paper.

| option | pairs that share a volume | drawback |
|---|---|---|
| fixed pairs | 0.07% | one dead machine makes its partner unwritable, and rebuilds from one source; Tectonic abandoned fixed groups |
| groups of 60, stored in the directory | 3.9% | new replicated state, and a rule for every join and removal |
| neighbours on a ring of names | 4% at first | each new machine changes the neighbours, and old pairs stay, so the share grows with churn |
| **a hash of the two names is below a threshold** | the threshold | the number of partners varies |

The hash needs no state, and no change to other machines alters a pair. Growth leaves the share as it is. Sites below 400
machines get a higher threshold, for 16 partners on average, and so miss the 5% below 320. The partners at a lower threshold are a subset, so
a growing site never gains a pair of old machines.

Partnership ranks below health, the writer's avoid list, racks and the class of disk. Any two usable machines therefore
still take a volume, and the 1% between the threshold and the target is left for such cases.

## Result

`go test ./internal/directory/placement -v -run TwoFailed -volumes 1000000` uses the real placement in a site that grows from 1,000 to
1,500 machines, 5% of them unhealthy: 3.95% of the pairs share a volume, and a machine has 38 to 86 partners.

A random sample of 256 disks has about ten of partners, and often none on flash, so the second replica is chosen from all
partners' disks instead. Listing them by comparing every disk's node made a choice among 19,500 disks 8 times as slow as before.
Assuming that a node has as many disks as the previous one brought that to 3.4 times.

Volumes that were placed earlier keep their pairs until they are converted or compacted.

## Rebuild time

This is computed, not measured. A repair gets 50 MB/s of each disk, and a target writes its shard and reads it back.

- A full disk of fragments has 2,330 of 8 GiB. Each job takes 6 minutes, and 1,500 nodes have 6,000 slots. Even a disk with six
  source reads and a target is done in 23 minutes.
- Replicas come only from partners, four at a time from each, in 23 minutes per 32 GiB. A disk with a week of uploads has about 12, so one round suffices.
- A disk with nothing but replicas has 580. The busiest of 60 partners has about 18 of them, or five rounds: 115 minutes. With the
  fewest partners it is six or seven rounds, beyond the 2 hours. A threshold of 3% would miss it for a typical machine too, hence 4%.

A simulation of 40 such disks among 1,500 nodes confirmed the miss (`TestDiskOfReplicasIsRebuiltWithinTwoHours`). The times include `repair_grace`.

| repairs that one node serves as a source | median | slowest |
|---|---|---|
| 4 | 125 minutes | 193 minutes |
| **8** | 79 minutes | 79 minutes |

Eight sources at 50 MB/s take 3.2 Gbit/s of a node. A limit for each disk instead would have allowed the busiest partner 18.
