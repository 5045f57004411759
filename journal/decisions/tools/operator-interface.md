# The operator's interface

## Status without a central server

**Problem.** The status matters most when a site, the link or the first URL is dead.

**Choice.** Every node serves the admin API statelessly by calling both directories, and the summary is a pure function of
the two answers. The client probes `/healthz` of the listed nodes 100 ms apart and sends the request once; hedging the
request itself would have doubled listings. It asks one node per site and merges, so a cut link still shows both sites.
On a local 2 x 8 cluster the command took 0.11 s; on 2 x 16 with the link cut, 2.0 s, which is the server's timeout.

The directories cannot say whether uploads are refused: without a leader, uploads go on into open volumes. So the verdict
"refused" comes from the answering gateway's own probes, and a directory's problems give "limited".

**Wrong guesses.** The first page said "safe: every volume has all its copies" beside a paused node, because the directory
counts a copy as missing only once its node is down. The detail now says that some copies are on suspect nodes. It also
showed "0 B stored" under load, because open copies have no committed size; the label is now "sealed".

## Listing objects

The directory has no row per object, but a needle header has every field of the ID but the MAC.

| option | why not, or why |
|---|---|
| each store lists its own copy | needs its own handling of fragments, dead holders and dropped needles |
| scan whole copies | reads 150 KB for each 48-byte header |
| read headers through the jobs' source set (chosen) | one paced read per object; decoding and failover exist already |

Tombstones come from a linearizable read for each page, so no lease is involved. 1,363 objects in about 136 open volumes
took 3.6 s on a loaded 32-core machine that others shared. It reads one header at a time, so exporting a fleet needs
several listings from different cursors; that is not built.

A test expected the listing to equal the acknowledged uploads after all gateways were killed, and found one more: the
duplicate of a hedged upload, whose tombstone was still queued in the gateway. Its ID was never issued, so this is the
case that the listing exists to find, and the test now demands equality only where no gateway died.

## Restore

**Problem.** After both directories are lost, a restore must not reissue an ID, forget an upload or undo a delete.

| option | result |
|---|---|
| copy a member's database back | rolls the volume counter back, so IDs are reissued; forgets later volumes and deletes |
| bootstrap both sites, then import | the two empty directories import each other first, and grant leases without tombstones |
| play the lost site's directory towards one new directory (chosen) | no new state: a new directory serves nothing until the last page of a scan |

The second site is then rebuilt from the first in the ordinary way. Volumes newer than the backup come from a survey of the
stores, which fences each copy and takes the longest. Leaving the backup's open volumes to seal recovery does not work,
since their originals may have been converted meanwhile.

**What remained,** until [store-tombstones](../store/store-tombstones.md). Stores keep tombstones in memory only, so no restore can prove that it has them all. The command takes
what the stores remember and requires the application's list of deletes since the backup. Closing the gap needs tombstones
on the stores' disks before a delete is acknowledged, which would put the holders on the delete path.

## The deployment page on separate machines

The page was followed on five VMs (three members in one site and one in the other), with systemd 252 as PID 1 of a
private namespace. The node's unit looped on `226/NAMESPACE` while `systemctl enable --now` reported success: no step
created the disks' directories. The page now has the commands, and `Type=exec` makes such a start fail. The restore runbook
then worked as written: 100 objects deleted after the backup stayed deleted, and 100 others were readable.

With a C compiler installed, plain `go install` links libc through package `net`, Pebble's allocator and its zstd. A module
cannot set `CGO_ENABLED` or build tags for its installer, and a `#cgo LDFLAGS: -static` file would need a static glibc,
whose resolver still loads libraries. The documented command therefore keeps `CGO_ENABLED=0`.
