# Tombstones on the stores' disks

## Problem

Stores kept tombstones and cursors only in memory. After the loss of both directories, a restore therefore undid every
delete since the backup unless a holder had kept running or the application had a list. A restarted store also fetched
all its tombstones again: 22 million reads and about 40 GB for a site of 10 million volumes.

## Where to keep them

The first three were rejected by arithmetic, and not built.

| option | cost |
|---|---|
| a bit in each copy's index file | a rewrite and two syncs per volume touched; deletes are spread, so that is per delete |
| a tombstone file per copy | a seek per delete, and 1,600 more files to open at a start |
| one file per store | it does not move with a disk, and that one disk's loss forgets the deletes of all twelve |
| **one log per disk** | one append a second and one sync per 5 s at most, and one sequential read at a start |

**One cursor for the file, not one per volume.** A grant advances every volume, so cursors per volume would make each
frame as long as the list of volumes. The file's cursor moves only while the session covers all volumes, and an entry
says when a volume joins or leaves. A frame that only advances it has 20 bytes. The other site's cursor is not saved.

**Every prefix is true anywhere.** A frame states facts about the cluster, not about the disk, so an old or cloned file
needs no detection. Only a gap could mislead, because a later cursor would skip the missing tombstones. Each checksum
therefore continues the previous one.

## What the first design missed

- **Emptied volumes.** The directory removes all copies of a volume whose needles are all deleted. No store would have
  remembered why, so a restore would have reported the volume as lost, and an old disk would have served it again. A disk
  now keeps the last 1,024 such sets, of about 30 bytes each. The removal order can overtake the tombstones that caused
  it, so a volume stays subscribed until a lease that began after the removal.
- **Short replicas.** The survey reported only the tombstones below a copy's own length. It now reports all.
- **Stores that are down at the restore.** A directory of a new incarnation sends each volume's whole set. The store
  subtracts that from its own and sends the rest as an ordinary delete, which needs no new call and costs nothing when
  nothing is missing. Until that commits, the volume is saved as incomplete, so a crash repeats the comparison.

## The window that remains

A delete is acknowledged once both directories have it, and no store is asked. It is lost only if no holder in either
site saves it before both directories are gone. Deletes end with the first directory, and the stores keep fetching from
the second, so both have to go within seconds of each other, or all holders have to be down. A holder hears of a delete
within about 1 s, writes it within 1 s, and syncs 5 s later.

| way to close it | why not |
|---|---|
| acknowledge after a holder has synced | a sync per delete or 5 s of latency, and no deletes while a volume's holders are down |
| the leader also writes each record to two arbitrary stores | puts stores and their hedging on the delete path, for a 13th copy of the last seconds |
| the gateway syncs its own log first | a sync per delete at low rates, and gateways without disks would have to be surveyed |

`--deleted` therefore stays mandatory, so that the operator decides, but a minute's IDs are enough.

## Evidence

The lease simulation got two disks with real files: power losses, rollbacks, files swapped between disks, slow mounts,
and copies that come and go, on top of its lost messages and rebuilt directories. 1,000 seeds of ten minutes found no
stale read. Two seeded bugs do fail it: an unsaved removal at seed 145, and a cursor that covers new volumes at seed 339.

With 50 million needles, a start took 0.47, 0.54 and 0.56 s with the file and 0.74 s without, against a directory in the
same process. The gain is the directory's, not the store's. A full fetch holds each tombstone several times until the
file is written: 1.42 instead of 0.57 resident bytes per needle.

## The table of used copy IDs

A store remembered every copy that it had created, fenced or removed, at about 50 bytes each. Forgetting an entry is
dangerous twice: a fence would testify to zero needles with authority, and a writer that was paused could create a fenced
copy and get appends acknowledged beyond the final length. An age limit would make both depend on the length of a pause.

The table now keeps 16,384 ended entries and, for each incarnation, the highest volume counter that it has forgotten.
Counters are dense, so that one number covers them all. At or below it the store creates no original and testifies as a
restarted one, which sealing already handles. Builds are for old volumes and are still admitted: a build whose removal
order was forgotten would need a coordinator that is still running, and would leave a surplus copy.
