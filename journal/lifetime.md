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

## Small volumes: not solved

We expected four small volumes for each restart of a gateway. But a volume also ends with each of its four stores, and its successor lands on racks that have yet to restart. A weekly restart
of both sites seals about 22 for each gateway, or 3.5 million a year, against 0.8 million full ones at 0.1 PB a day. They hold almost no bytes at four copies, but most of the files and records.

None of these was built:

| option | gain | obstacle |
|---|---|---|
| drop the records of empty volumes | 4 to 13% of the records; 60% after 40 quick crashes | the record detects a reissued ID, and lets a returning disk's file be erased |
| open a spare only when it is needed | up to half | the first hedge would wait for an allocation |
| prefer nodes that have just restarted | about 40% | puts all uploads on the first racks |
| pack small volumes | all files | each ID names its volume, so a route remains; reads, leases and the proof for a removal all change |
| fewer gateways that take uploads | proportional | none; the manual recommends it |
