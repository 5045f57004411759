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
