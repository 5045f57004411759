# Simulating five years

## Problem

The budget for background work was arithmetic about bytes. It said nothing of job slots, timers or the number of volumes.

## Method

| option | why not |
|---|---|
| the real control loop on virtual time | a round every second, for five years |
| every command through the state machine | about ten commands for each of hundreds of millions of jobs |
| larger volumes | a job would take days, and break the deadline |
| **a sample of the volumes, on smaller disks** | chosen |

A sampled job runs for its real duration, but holds its slots for as long as the jobs that it stands for. Deadlines and the use of slots are then both right, and waits are overstated.
The first two reports of a missed deadline were faults of the simulation, which overlooked erasure by dropping a volume and by moving its replicas. It now reads the shards' counts.

## Findings

| at 0.5 PB a day, in the second and third year | longest wait of a job | oldest unerased delete |
|---|---|---|
| four jobs for each node | 378 and 191 hours | 28.9 and 28.1 days |
| four new stripes for each six disks | 2.8 and 2.2 hours | 27.6 days |

Both rows predate trash, and the second also has the faster sweep. A stripe takes six slots for six minutes, so four slots were busy nine tenths of the time on full disks, and conversions starved.

The sweep's 500 volumes a second would take 31 hours at 56 million volumes. Two passes would use up the three days that an erasure has to spare, so its rate now follows the count. That was computed, not observed.

Trash shortened the cycle from 27 to 24 days, and raised a full disk's time from 16.5% to 18.4%.

## The wait of 18 hours

Runs of 1,500 nodes show a longest wait of either 18 hours or almost none, in random years. We logged a sample of the refusals of jobs that had waited for over two hours.
All eight were demotions, and in each case both source nodes had no free slot. A demotion takes 5.5 minutes, and a sampled one holds its slot 200 times as long: 18.3 hours.
So the job waited for one other job. In a real site that is 5.5 minutes.

## The yearly transfer

At 0.5 PB a day, a hard disk that is 88% full transfers 737 TB in the third year, against a rating of 550. Rewrites for erasure cause 705 TB of that. Each rewrite
reads two thirds of a stripe, writes all of it and reads all of it back, 15.2 times a year. Each row is one run with that change alone.

| change | TB in the third year | decision |
|---|---|---|
| none | 737 | |
| erase 24 days after a volume's first delete, instead of at its fixed phase | 706 | No. Scrubs take over half of the saving, and a bulk delete would make all volumes due at once. |
| no trash, so a cycle of 27 days | 663 | No. A mistaken delete could not be undone. |
| `erase_deadline` and `scrub_period` of 42 days | 532 | The operator's choice. The oldest unerased delete is then 38.4 days. |
| no read-back | 469 | No. The old shards would be removed on the strength of bytes that nobody has read. The recovery model reports that as an unsafe removal ("bit flip in the replacement"). |

Even a cycle of the full 30 days needs 571 TB at that fill, so no schedule of whole, verified rewrites meets the rating. Two designs avoid whole rewrites. Neither was built:

- Keep the data fragments that have no delete. We estimate 13%, because only old volumes of clips have such fragments.
- Clone the six files with reflinks, zero the deleted needles in the clones, patch their parity, and read them back. That costs one pass for each cycle, or about 300 TB,
  and stripes stay immutable. It needs XFS or Btrfs, and a shard format with holes.

[dropped-volumes.md](../decisions/directory/dropped-volumes.md) covers the number of volumes.
