# Migration from a live S3 bucket

## Problem

The manual advised `rclone sync`. Repeating it after a cutover restored a deleted photo and deleted a new upload, since it cannot tell which side is newer.
It also reset `Last-Modified`, and copied 45 objects a second with its defaults.

## Recording a delete

| option | outcome |
|---|---|
| the table's tombstones | Rejected, although they were the plan. The reversion of an abandoned write leaves a tombstone where the peer has no row, so a rollback during a copy would hide that key for good. They also outlive their bucket, and a listing would need a lookup for each key. |
| a flag in the object's own row | Rejected. Every condition, listing and common prefix in the table would have to skip such rows. |
| a second row, written by the delete's transaction | Chosen. The table needs no change, and a listing scans the markers in order. The price is the name in clear text until `source clear`, and a row in a full table. |
| one marker for an erased prefix | Not built. Each lookup would have to read all ancestors, which lie in other ranges. The source does not change, so listing it gives all keys. An erasure of a prefix therefore needs the source. |

## Ending a migration

A copy is conditional on the absence of a marker, and `clear` removes the markers. So a paused gateway could bind a deleted key afterwards. The fence of a bucket's deletion already stops such writes.
My first version fenced before it changed the bucket's row. A write that meets a fence changes that row too, so on a busy bucket `clear` would have kept starting over. With the fence afterwards,
a delete without a marker could precede it. So the verification fences the copies, and `clear` needs that fence.

After the verification no request calls the source. An outage of the source then fails nothing, before the operator takes the last step.

## Partitions

Splitting the key space at midpoints would list in parallel, but is right only if the source lists in byte order. Otherwise both the copy and the verification skip keys, and `clear` loses them.
So each pass follows the source's own pages, one at a time, and only the copies are parallel.

The verification is no separate mechanism: passes repeat until one has nothing to do.

## Reads

- A read does not store the bytes that it streams. It queues an ordinary copy, so there is one path that stores, and a cut or a slow table cannot delay a read. That costs a second transfer and a listing for each key that is read before the backfill reaches it.
- The 404 of a HEAD has no body, so a deleted source bucket would look like absent keys. Every lookup is a GET.
- ACLs are copied only on request. A source may block the public ACLs that its objects still have, and copying those would publish them.
