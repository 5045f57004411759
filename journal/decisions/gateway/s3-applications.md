# Unmodified S3 applications

## Problem

Django's storage with `public-read`, browser forms, virtual-hosted URLs, tags and `STANDARD_IA` were refused. s3fs failed `cp -p` and `mv`, because it sends
`x-amz-metadata-directive` with plain uploads. A change of metadata copied every byte over the link.

## A write of only the row

| option | outcome |
|---|---|
| a command that patches fields | Rejected. The outbox, merges, the name log and its replay all move whole rows, of which the higher version wins. A patch would need its base in each of them. |
| a revision below the row's version, so that no update outranks an overwrite | Rejected. The detection of a loss relies on one counter that every write raises. |
| read the row, and write all of it back on the condition of its version, ETag and first ID | Chosen. It needs no new command. |

I guessed that the leader would queue the kept ID. It did not, since a completion already keeps IDs. But it linked a multipart object again, which is a commit in the directory,
and a full table would have refused to make an object private.

The real hazard was the garbage of *other* writes. Before, no row with a higher version could have a replaced ID. Now an unacknowledged delete may queue X, a rollback may drop it,
and an acknowledged update may keep X. If the old disks return while the peer is not current, or a backup has that delete, the update's row wins and the queue deletes its content.
So overwrites and deletes set `GuardKey`, as aborts did. The price is the key in clear text in the queue, for an hour. Gateways of version 5 set no guard, so updates wait for the commit.
The test of the guard builds that merged state directly; no simulator kind reaches it.

| event | effect on an update |
|---|---|
| replay of the name log | Its entry has the whole row, so it needs no earlier one. |
| reversion of an abandoned write | The row gets a new version, so the update starts over. The checker therefore accepts any refusal. |
| unknown outcome | It has stored nothing, so nothing is discarded. |
| takedown | The ID stays deleted. An empty object's takedown covers one version: an update between its mark and its delete leaves it pending, as an overwrite does. |

The simulator found both seeded bugs, `name-update-ignores-version` and `name-update-queues-its-id`, with its first seed. Without them, 9 seeds of `names` with faults and 9 of `returning-disks` passed.

Updates of one key are optimistic. With 16 clients tagging one key for 12 s, all 511 requests succeeded, but the slowest took 4.7 s. After 10 s one gets 503.

## Access

- Tags, the ACL and the class are fields of the row, not lines of its attributes. Listings need the class, a restore needs the ACL, and ten percent-encoded tags would exceed the attributes' 16 KiB.
- A restore makes buckets private. Clearing each object's ACL could not be undone, so it sets the bucket's `IgnorePublicAcls`. That is why the public access block exists.
- A bucket's `public-read` still opens objects without an ACL, unlike in S3, because the last release documents that. So a self-copy keeps `private`.
- A key without all four scopes could always send `public-read` for a key that its bucket publishes. That still succeeds, and stores no ACL.
- A form's own headers are dropped: nobody has signed them, and browsers send `Cache-Control: max-age=0`.
- `GLACIER` is returned as `STANDARD`, since clients wait for the restore of an archived object.

## Time

`haystore dev` with 2 x 3 nodes on tmpfs and a link of 20 ms, on three cores of a busy machine. Each figure is the median in ms of sequential curl requests: 15 for 150 KB, and 3 for 50 MB.
The builds alternated three times. A write takes one more round trip if its key's home is the other site, so medians may differ by 20 ms for that reason alone.

| request | 150 KB | 50 MB |
|---|---|---|
| self-copy at `6e95e61a` | 96, 97, 91 | 475, 399, 338 |
| self-copy | 45, 45, 44 | 45, 44, 45 |
| PutObjectAcl | 45, 44, 44 | 45, 44, 44 |
| PutObjectTagging | 46, 44, 45 | 46, 45, 44 |
| PUT | 68, 67, 66 | 404, 355, 413 |
| form | 47, 49, 46 | 355, 374, 356 |
| GET, signed | 2, 1, 1 | 17, 17, 13 |
| GET, by the object's ACL | 1, 1, 1 | 15, 18, 11 |

A form's file has no declared size, so admission charges it as 1 MiB. I expected that to matter, and tried charging the body's length. `BenchmarkS3FormsAgainstPuts` gave these medians in ms:

| uploads/s | forms, then PUTs | the same, charged by length |
|---|---|---|
| 500, not alternated | 446, 178; 375, 297 | 80, 77; 98, 83 |
| 500, alternated | 65, 70; 59, 59; 65, 60 | 66, 68; 66, 67; 68, 77 |
| 700, alternated | 68, 67; 87, 104; 87, 75 | 82, 69; 96, 96; one run failed, and its message was not kept |

The first row shows mostly the machine's other load. The alternated runs show no gain, so the change was dropped. Many slow forms at once were not measured. A form takes the CPU time of a PUT, within 4%.

## ceph/s3-tests

Commit `5b39871`, `test_s3.py`, with a second tenant as the other user. The cases were selected by name, without those that need versioning, lifecycle rules, encryption, logging, tags of buckets or conditions in a bucket's policy.
The selection has none for virtual hosts or storage classes.

| feature | cases | passed at `6e95e61a` | passed |
|---|---|---|---|
| forms | 36 | 7 | 29 |
| ACLs | 30 | 1 | 12 |
| tags | 14 | 0 | 11 |
| public access block | 9 | 0 | 6 |
| self-copy | 2 | 2 | 2 |

Of the 31 failures, 21 use the ACLs `public-read-write` or `authenticated-read`, four use other grants and four other policies, all of which get 501. Two expect that a bucket's `public-read` opens no object.

## Clients

boto3's forms, Chromium's, django-storages and s3fs run in `TestS3API`. Virtual hosts ran with boto3 and curl, and through both balancers.
DuckDB was not run: it refuses conda-forge's build of its `httpfs` extension, which is unsigned.
