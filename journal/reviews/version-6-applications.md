# Feeds, erasure by name and migration in cluster version 6

A model that did not write them read and tested the names in the feeds, `recover` and `erase` of keys, the feed of uploads, and the migration from a live bucket.

## Found and fixed

| bug | evidence | fix |
|---|---|---|
| An erasure during a backfill said `erased` too early. | 625 of 2,500 objects were still on the disks: copies that had lost to the markers, and gone into the trash. | The table keeps a refused copy as a version, in the refusal's own command. The erasure is `pending` while an open partition overlaps it. A second run left none. |
| It also said `erased` for objects that were replaced before cluster version 6. | a key that was overwritten before the commit | In a bucket from before the commit it is `pending` for 31 days. Nothing leads from a key to those objects, and the directory has no total of unpurged deletes by age. `haystore dev` now waits for the commit. |
| A takedown during a cut left an uncopied key readable. | admitted | A directory record hides it, and a copy first asks both sites. |
| A full table refused the delete of an uncopied key. | admitted | Markers may use a further eighth, or 64 MiB. That bound has no test. |
| The erasure of a large prefix of a source started over after each timeout. | read | One request hides one page. |
| A write between the sites' commits, and a tenant that became private, purged nothing. | admitted | Both put `s3://` into the tenant's feed. |
| `TestMigration` hung. | 1 of 11 runs | Its stalled source also blocked after a complete listing. The gateway then reused that connection, whose end the server never noticed. |

Four [earlier leads](version-6-names.md) are fixed too: a completion after `BlockPublicAcls`, the takedown of an empty object beside updates, a form's hash and trailer, and a self-copy's 409 for a transient error. The last has no test.

## Runs

All were on three busy cores. The records were checked by scripts in which each key had one client.

| run | result |
|---|---|
| The runbook with boto3, and an HTTPS source behind nginx with 6,000 small keys and one of 150 MiB. The backfill met four splits, two erasures, a cut, a takedown in it, and three restarts. A gateway was paused during `source clear`. | None of 13,840 answers was wrong. 75 requests failed, all in the cut or the restarts, and only one of those was a read. The feeds had all 2,315 changed and 1,483 uploaded keys. Times and ETags were kept. `rclone check` found no difference after the way back. |
| a client that paused three times for longer than the source's send timeout | It got the right 150 MiB. |
| an untrusted certificate, a wrong scheme or bucket, malformed credential files, a password in the URL | Each was refused. No output, log, data file or backup had a credential. |
| a restore | Old cursors of both feeds got 410, and new ones every write. Versions from before and after the backup were recovered. |
| a substitution just after 22 writes | Old cursors gave every write. |
| a gateway's crash after 2,568 acknowledged uploads | The feed had all, and 18 orphans. Those could be read and deleted, and `erase` accepted them. |
| a rolling upgrade from `6e95e61a` under 271 overwrites | None failed. The feed had all 37 keys that had been served with `s-maxage`, and `s3://`. The erasure stayed `pending`, with its date. |

The changed expectations of `TestTenants/s3` and `TestGarbageOfNamesLowersTheUsageAndStaysOutOfTheHistory` are right. `rclone.sh` and `TestS3MigrationKeepsBothUnicodeSpellingsOfAKey` run the same checks as before, on the commands of the way back.

## Leads

- An erasure does not wait for a copy that a read has started. It does not find one whose binding was cancelled by a cut, a timeout or a lost lease, unless a version has the same content.
- A takedown in one site during a cut hides no copy that the other site has bound without an acknowledgement. Its repeat does. Until then a listing may also keep the key's common prefix.
- The erasure of a prefix fails while the source is down, and its count omits the uncopied keys.
- Deletes free no space of a full table for 31 days. That refuses writes, and gives no wrong answer. `erase` frees it at once.

## Not tried

A source other than haystore, table servers, a CDN during a migration, the incremental changes of access keys, ceph/s3-tests, and any measurement of speed. The feeds still have no kind in the simulator.
