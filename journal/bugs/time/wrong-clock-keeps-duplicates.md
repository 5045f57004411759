# At a gateway with a wrong clock, each concurrent repeat left a live duplicate

Status: fixed

**Found by** the simulator's `expiry-clock-step`: the bytes of a deleted object stayed on the disks. It was not staged on real processes.

**Cause.** The settler dated a withdrawn object by the gateway's wall clock, and later compared that with the confirmed time. The object seemed older than its register, so it stayed.

**Fix.** The date is the site's time. Only a gateway that has none yet uses its own.

**Test.** `TestObjectWithdrawnUnderAWrongClockIsDeleted`.

**Cost.** None.
