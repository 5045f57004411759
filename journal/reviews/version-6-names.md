# Leases, caches and object properties of cluster version 6

A model that did not write them read and tested leader leases, the bucket cache, batches, the subscription to takedowns, forms, ACLs, tags and self-copies.

## Found

- [A self-copy with a new checksum undid concurrent updates](../bugs/names/s3-self-copy-undoes-update.md). Fixed.
- [A key without `sign` could publish a `private` object](../bugs/names/s3-self-copy-publishes-private-object.md). Fixed.

## Recorded runs

Each had 2 x 4 nodes on three busy cores, and a `table.garbage_delay` of 1 to 3 s. Besides the usual S3 and native load, clients raced forms, PUTs, tags, ACLs, self-copies,
deletes and takedowns on a few keys. Porcupine checked each key's writes with each site's reads. Three buckets cycled through grants, revocations and recreation by
another tenant, under anonymous reads. Each run ended with reads of all keys, also from one site less one node.

| run | requests | faults | result |
|---|---|---|---|
| leaders paused, cut off and restarted, before the fix | 65,424 | 33 | 15 of 328 histories with checksum copies were not linearizable |
| old disks of members, majorities and whole directories; wiped members; cuts | 70,001 | 27 | none of 358 |
| rolling upgrade from `6e95e61a`, with paused and cut-off leaders | 71,376 | 21 | none of 326 |
| overload, kills, old disks, rebuilds | 84,441 | 39 | none of 320 |

No acknowledged write was lost, and no read after a bucket's acknowledged change had the earlier answer. Eight histories with takedowns were not linearizable,
for two reasons that the manual allows: gateways learn of a takedown in progress one by one, and an anonymous read of a `private` key gets 403 until its row is deleted.

## Staged

- **Leases.** 67,261 lookups went directly to the five members of a site, through 6 pauses and 6 cuts of the leader, 6 transfers just after two followers had restarted, and 2 removals of the leader.
  None was stale. With a lease that never expires, two cuts gave 142 stale answers and two pauses none, because heartbeats arrive first. So `TestPausedTableLeaderGivesNoStaleAbsence` does both.
- **Restore.** Tags, ACLs, self-copies, a batch delete and pending takedowns, from before and after the backup, were all kept. Public objects were closed until the access block was deleted.
- **Rebuilds.** Listings omitted pending takedowns of an empty and another object after each site's directory was rebuilt.
- **Clients.** About 130 requests from boto3 or derived from its forms and URLs tried unsigned ACLs, five sets of scopes, foreign and private tenants, encryption, object lock, and control characters in names and fields.
  1,800 stalled forms, 900 at a time, refused no other upload, and all completed.
- **Replaced tests.** The expectations of 501 for tags and ACLs have positive tests. Those for `DELETE ?acl` and a delete with tags were lost, and are back.
  The listing test no longer covers a plain delete of a bound ID, which the design now hides only after an accepted loss.

## Leads

The first and the last two were [fixed later](version-6-applications.md).

- A takedown of an empty object loses to concurrent updates of its row, which give it a new identity: 21 of 25 were `pending` with the key still readable, beside one client that tagged in a loop. A repeat is needed.
- 64 clients that tagged one key got 33 updates a second. 5 of 384 got 503 after 10 s. With 8 clients none failed.
- The forms' benchmark at 700 uploads a second fails on one or two cores with connection resets, for PUTs as for forms. So its one unexplained failure was probably overload. The source of the resets is not diagnosed.
- A gateway that has not yet heard of the commit answers 501 to a self-copy of an object that already has properties. One request got that.
- A form ignores its fields `x-amz-content-sha256` and `x-amz-trailer`.
- A multipart upload that was created with `public-read` before `BlockPublicAcls` completes as a public object.

## Not tried

A real suspension or clock drift, the addition of a member under the check of lookups, old disks just after a change of voters (that fix was only read), a rollback of the upgrade,
`require_signed_urls` (it shares the private tenant's check), a full table, TLS and balancers.
