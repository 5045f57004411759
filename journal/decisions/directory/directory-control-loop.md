# Sealing, planning and placement

## Finding work among 10 million volumes

A scan per tick is out of the question, and a timer per volume costs memory for nearly all of them, since nearly all
have some garbage and thus an erase deadline. A committed index of due times would cost a Raft entry for each decision
to wait. We chose events, plus one index that the state machine derives from the record alone (unsealed, short, has a
job), timers only for the next two hours, and a sweep of 500 volumes a second for everything else. The price is
precision: up to six hours at 10 million volumes, against a margin of three days on the default erase deadline.

## One list of copies instead of a layout

The obvious record gives a volume one current layout. A rebuilt directory breaks that: inventories arrive in any order
and may hold replicas and stripes of several generations. So the record lists every copy with its own generation, and
the layout is derived. Needles are immutable, so any complete copy of any generation is right. Adoption, a returning
node and a half-finished history all become "surplus", which is retired once the rest is known to exist.

## Sealing

With several authoritative originals we take the least count, not the longest: every one covers all acknowledged
needles, and the least leaves fewest copies short, each of which costs a whole rewrite.

A final length can still include an unacknowledged needle that only one original had. If that original is then lost,
no repair can reach the length. Because lengths merge by minimum, the way out is to run recovery again after a failed
repair (`TestFinalLengthThatNoCopyReachesIsLowered`).

The simulation runs 20,000 schedules of appends, late acknowledgements, restarts, lost disks, up to two rollbacks and
two concurrent recoveries. The real rule never seals short. Seeded bugs do:

| bug | schedules that lose an acknowledged needle |
|---|---|
| trust one restarted original | 5,689 |
| count a missing file as a restarted original of length zero | 9,393 |
| accept two restarted originals | 18 |

## Placement

"Least loaded, then most free space" sends every volume to a new node whenever few volumes are open. The score is
therefore load per weight plus noise that picks in proportion to the weight, which is capped at twice the mean. A disk
with ten times the others' free space took 2.45, 2.44 and 2.60 times the mean share with 0, 10 and 100 volumes open
among 20 disks. The load is a total in each disk's committed record, so a new leader has it at once.

Rebalancing compares the directory's own totals of stored bytes, not the disks' free space. Those change at the job's
commit rather than a heartbeat after the removal, and ignore other data on a shared file system.

## Changed after the first version

- A repair waited behind its volume's conversion, and behind that job's backoff of up to five minutes. It now cancels
  the job and ignores the backoff.
- When two of 16 stores were killed under load, 25 jobs failed in the seconds before their silence was noticed. An
  admin operation gave up on a volume after three failures, which would fit into that window. It now takes five.
