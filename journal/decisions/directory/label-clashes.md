# Two disks with one ID, two nodes with one name

## Problem

The directory gave a contested disk ID or node name to whichever side was alive. A pause of 13 s therefore handed an intact disk's ID to
a stale clone, whose inventory erased the records of the last replica. The intact node's log then advised emptying it. One flipped bit
in `identity.json` hid a disk in the same way.

## Options

| option | verdict |
|---|---|
| the first claimant keeps the label for good | the stale one can be first, after a rebuilt directory or a restart |
| one disk record with the union of the inventories | one shard then has two lengths, and every reader of the record must handle several owners |
| the store rewrites its identity on a clash | impossible on a read-only disk, and wrong if both nodes see one shared device |
| the directory records the second claimant under a derived ID or name | chosen: routes, repair and audits treat it as any other disk |

The price is that a disk which was really moved takes no writes until its dead node is removed.

For the identity file, a checksum alone would have turned a flipped bit into a refused disk. A second copy repairs it, and a disk that has
lost both reports its shards under a new ID. The checksum is an extra JSON field, which the previous release ignores.

## Wrong guesses

- That one heartbeat of a name's holder after the newcomer's first proves a clash. On a loaded machine, a test of a plain restart at a new address
  then failed, most likely because the dead process's last heartbeat arrived late. The holder must now be heard 3 s after the newcomer.
- That a moved disk would be read at once. Its shards duplicate those recorded on the dead node, so they stay out of the routes until that node is
  unreachable, which during a mass failure never happened. A contested disk is now unreachable once its node has been silent for 10 s. Applying that to
  every disk was tried first: after a site's restart, the scheduler then rescanned all disks and kept 44,000 stale shortfalls of 2 million volumes.

## Unmounted disks

Never creating a missing directory covers `/srv/disk0/haystore`, but not a disk whose directory is the mount point. Refusing the root file system
would break small installations. The node therefore remembers each disk's mount point, and refuses to format an empty directory whose mount is gone.
