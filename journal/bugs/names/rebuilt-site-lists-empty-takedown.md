# A site that was rebuilt from old disks listed a taken-down empty object

Status: fixed

**Found by** the simulator's kind `returning-disks`, in 9 of 12 seeds. The release `6e95e61a` fails the test below too.

**How it showed.** One site ran on old disks, and the other was rebuilt from it. When the current disks returned, both sites had the row again, but only their own had the takedown. The other served the key for good.

**Cause.** A directory that has completed an import takes no second scan. Digests repair its tombstones, but the takedown of an empty object is a link.

**Fix.** From cluster version 6, each session between the leaders resends those links, and the receiver commits the ones that it lacks. A change of disks always starts a session.

**Cost.** A session reads the links of all takedowns by name once.

**Not changed.** The other kinds of link are not compared either. Nothing orders the resend before the table's merge, though the merge waits 5 s for the nodes.

**Tests.** `TestTakedownOfAnEmptyObjectReachesASiteThatWasRebuiltFromOldDisks`; the simulator's check of takedowns, which has no exemption any more.
