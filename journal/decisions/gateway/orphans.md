# The losing copy of a hedged upload

From cluster version 4 on, [the winner names the losers](last-attempt-wins.md), and the file serves only failed uploads.

## Problem

A hedged upload leaves two needles, and the loser gets a tombstone about a second after the acknowledgement, or whenever
the directories answer again. If the gateway died before that, the loser's bytes outlived the object's delete.

## Why recovery cannot decide it

Either attempt may win, and both usually become durable. The disks then hold the same bytes whichever won, so no seal
recovery can tell which ID was issued. An exact fix must write something between the win and the acknowledgement, put
it in the ID, or fix the winner in advance.

| option | verdict |
|---|---|
| commit the tombstone before the acknowledgement | exact, and used for manifests; adds two commits and a link round trip to the slowest uploads, and puts the directory on their path |
| the hedge names its twin, and only the hedge may win | exact; a needless hedge then delays its upload, and the header has no room without a version 2 |
| link the twins, and delete both with either | `admin list` shows the loser as an unknown upload, and deleting that would delete the live object |
| recognize twins by their equal headers | two uploads of one image in one millisecond look the same |
| the ID names the loser | a second ID format, and the listing could no longer reproduce issued IDs |
| send the tombstone at once | up to five times the directory's commits under overload, and no help while it is unreachable |
| **mirror the queue to a local file** | chosen; no latency, and covers kills, panics and the out-of-memory killer |

None of the rejected options was built. At first the file was never synced, because a slow local
disk is a common cause of the hedge. A record says that a needle will never have an ID, which stays true, so an old, torn
or cloned file is harmless.

That left a duplicate for good after a power loss, so an upload with a loser now waits for the file's sync. After 50 ms a commit of the
tombstone races the sync, and after a second the upload is acknowledged without either, since a refusal would leave two needles in place of one.
Other uploads wait for nothing. The cost to the tail on hard disks has not been measured.

## What remains

- A machine or `data_dir` that never returns, or a power loss while the disk and the directories both stall.

[part-collection](../directory/part-collection.md) covers the parts of a large upload that was in progress at the crash.
