# After a forward step of the clocks, deleted bytes stayed until the next sweep

Status: fixed

- **Found by** the simulator's `expiry-clock-step`: 20 minutes after the clocks were right again, an object that was deleted during the step was still on a disk. It was not staged on real processes.
- **Cause:** the leader postpones an erasure by its clock's lead over the site's time. Nothing announces the end of that lead, so only the hourly sweep examined the volume again.
- **Fix:** during the lead, a volume with garbage is examined 20 times per `erase_deadline`. At the default, the sweep does that.
- **Tests:** `TestGarbageIsRecheckedWhileTheLeadersClockIsAhead`, `TestSimulatedClusterKeepsItsPromises`.
- **Cost:** none.
