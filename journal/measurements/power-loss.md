# Power loss on separate machines

## Problem

`kill -9` keeps the page cache, so it tests no sync. The simulated disk tests the engine alone.

## Method

2 x 8 nodes and ten directory members, each on its own VM, with a 20 ms link and 32 MiB volumes that were converted
5 s after sealing. Four machines ran `test/audit load`. All machines lost power together three times, 25 s apart,
dropping their unsynced writes. Then the link was cut for 55 s. Then site A, one node and one directory member of
site B were cut off for 57 s while every object was read from what remained.

## Results

- 3,282 uploads were acknowledged. No read returned wrong bytes or a wrong 404, and no deleted object came back.
- During the cut, the slowest refusal took 0.81 s.
- Three of about 25,000 reads that had to succeed got `503 overloaded`, all while the remaining seven nodes served
  the final sweep. The promises allow that. The cause was not traced.
- The first check reported thousands of late refusals. That was a mistake in the setup: the recorders sat inside the
  sites, so the cut also separated them from the other site's gateways. Those requests were then exempted.

## The bug that it found

`haystore status` reported two volumes as unreadable, for good. They had been allocated just before a power loss,
and their files did not exist yet. After the restart no original could testify, since a missing file proves nothing
by itself. No data was involved, but an alarm that never clears hides the next real one.

| option | verdict |
|---|---|
| the writer commits "in use" before its first append, and a volume without the mark is sealed empty | one more commit per volume, and a directory that lost the mark would cut a real volume to nothing |
| hide such volumes in `status` | the leader would fence them every 30 s for ever |
| **seal empty if all four original disks are mounted, none has a needle, and no repair copy exists** | chosen: there is then nothing left to lose |

## Later runs on separate machines

- **Shedding below capacity.** On 2 x 100 one-core machines at half their capacity, a 50 ms queue limit refused 1.5% to 3%
  of all requests. Bursts were taken for overload. With 250 ms and a one-second onset, 2 x 500 refused 0.05%.
- **A measurement that measured nothing.** The first run on disks capped at 150 IOPS served 640 reads/s per node. The record
  cache had just become the default, and dropping the page cache does not empty it.
- **A cut is not an instant.** On 1,000 machines it took 15 s to apply, which spoiled the check of P4. The next such run
  should take the window from the end of the step, and keep the records.
- **Pauses and kills** at 75 requests/s per node on 2 x 8: no request failed with a store paused or killed in either site, or
  with the directory leader killed or paused. Image upload p99 was 79 to 137 ms against 87 ms healthy, and the slowest image
  request under a store fault took 235 ms. Some generators missed some phases, because their preload met a restarting node.
