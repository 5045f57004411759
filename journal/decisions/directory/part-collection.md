# Collecting the parts that no manifest names

## Problem

A large object is parts and a manifest. Its parts outlived every delete in two cases: the gateway died during the upload, or the
manifest was unreadable at the delete, which was then refused. Separately, a part could lose both replicas of a site during a long
upload, and the upload still got 201.

## Who owns a part

Only the last option was built.

| option | verdict |
|---|---|
| a row per upload in the directory | puts the directory on the upload path |
| an upload ID in each part's header | does not say where the manifest is, and old parts have none |
| an empty needle per upload, whose tombstone is the fence | one more append, and either a tombstone per upload or a needle that no delete names |
| an age limit on parts | one wrong clock destroys data |
| one mark and sweep over all volumes | among 400,000 volumes one is always unreadable, and that must stop it |
| **a mark and sweep per writer process** | each volume already records its writer, and one process writes a manifest and all its parts |

This needs no new needle format, and covers the parts of earlier versions.

## The race with the acknowledgement

Tombstoning a part is no fence: if the upload was acknowledged a moment earlier, it destroys the object. So the collector first makes
sure that no later manifest can be acknowledged, and then searches again.

- A live writer lists the parts of its uploads in progress, and these are spared.
- A writer that seems dead may be paused or cloned. The collector commits a tombstone at the part's sequence number plus 2^24, which names
  no needle, and waits for 42 s until every lease without it has expired. The gateway checks for such fences *after* its manifest is
  durable. Either it sees the fence, or the second search sees the manifest.

`TestAcknowledgedUploadKeepsItsPartsInEverySchedule` runs 3,000 schedules. It fails without any one of the fence, the wait, the second
search, the second listing of volumes and the writer's list.

**Wrong guesses.** The first fence was at 2^31, for which a store's paged bitmap needs a table of 4 MiB per volume. And not every volume
has a writer: a restore from a backup recreates the newer ones without it. A site that has such a volume is swept as one group.

## The cost of a search

An index file of version 2 lists its parts and manifests, so a search costs one call per volume, one small read per part and two per
manifest. A shard with an older index costs a read per needle until it is next rewritten. The leader keeps no state between passes.

## The check at the end

Failing a 4 GiB upload because one of its stores has restarted would break rolling restarts, and following a part through repairs
would need both directories. Instead the gateway asks the four write replicas of each part, and appends an unconfirmed part again from
any surviving copy. Each of the two rounds of confirmation costs one round trip, for objects above 16 MiB only.

## A client that has gone

A closed socket and one whose owner only shut down its output both send FIN. Sending the 201 and watching for a reset would be too
late, since the client may have read the ID. So after a FIN the gateway sends the response's first byte alone. A closed socket answers with a
reset, and only then is the object deleted.

## Later features

- **Resumable uploads** may change gateway, so their chunks must not be parts. They can be expiring objects, which the gateway that receives
  the last one copies into an ordinary upload. A 4 MB clip then stays one needle, however it was cut up.
- **Expiry** needs 32 bits in the header. Byte 7 and the top three bytes of the object size are zero in every record.
- **An idempotency key** makes an ID deliverable by a repeat, so an upload whose key is recorded must not be discarded.

## What remains

- An object whose 201 was lost after it was sent, or whose gateway died between the append and the 201. Only `admin list` finds it.
- A restore that skips every holder of a manifest's volume, but knows the parts' volumes, takes those parts for abandoned.
