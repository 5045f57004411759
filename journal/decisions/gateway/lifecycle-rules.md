# Lifecycle rules

## Problem

Objects with names could not expire, and an abandoned multipart upload stayed for good. At 40 billion names, a daily scan would read 460,000 rows a second.

## Finding what is due

Only the last option was built. The others were rejected by argument.

| option | outcome |
|---|---|
| scan each rule's prefix daily | A rule by tag, or keys such as `USER/stories/ID`, scan the whole bucket. |
| keep the earliest expiry of each interval of keys | New writes can fall into any interval, so each needs a scan within the shortest `Days`. |
| an index by modification time, with a cursor for each rule | Buckets without rules pay for it, and a tag that is added later lies behind the cursor. |
| an index that each group derives | The state machine would read the previous row in the Raft loop, and splits would need their own pruning. |
| a queue whose entries stay until they are due | An erased key's name would remain for years. |
| the due time in the object's row | A sweep would rewrite each row. That changes the ID under which an empty object is taken down. |
| **two ordinary rows: the queue's entry, and one that finds it by key** | Merges, splits and backups need no new code. It costs two more rows for each selected object, their tombstones, and one lookup for each overwrite or delete in any bucket. |

The leaders hand timers out as they do garbage, so gateways poll nothing. A sweep is a row with a timer, which gives it a lease and a retry without a mechanism of its own.
The fence of a bucket's generation already existed for migrations. It makes a changed rule stop at once, and makes a slow upload compute its timer from the new rules.

A multipart upload and a recovered key were dated by the gateway's own clock, so a slow one would have ended them early. They now get the time of any other upload.

## Measurements

`go test ./test/interfaces -run '^$' -bench Lifecycle -benchtime 1x`, one run, with 2 x 2 nodes and one range on three busy cores. A tenth of the objects has the rule's tag.

| objects | first sweep | from the due time to the last delete | rows examined for that |
|---|---|---|---|
| 20,000 | 5.6 s | 2.3 s | 2,000 |
| 200,000 | 42.1 s | 6.0 s | 20,000 |

The sweep runs at its limit of 5,000 names a second for each range. The objects are empty, so the figures omit the deletes of their bytes. [The review](../../reviews/version-6-lifecycle-and-balancers.md) has the cost for a PUT.

The tests fail if the delete lacks the row's version or the bucket's fence, if a write sets or clears no timer, or if the gateway uses the wall time.

## After a loss of names

A rollback of both sites undid the removal of a rule, which was in force again once the loss was accepted. Disabling the rules from `accept-name-loss` would race with the timers.
So a read of a bucket gets its range's last accepted loss, and a row from before that has disabled rules. The next write of the row stores them so, and no format changes.
A complete restore disables them too, as it makes buckets private: an old copy of a gateway's log shows no gap. A loss in another range alone can still undo the removal of a tag.

## ceph/s3-tests

Commit `5b39871`, `test_s3.py`, with further tenants as the other users. Cases were selected by `pytest -k`. The eight that wait for an expiry ran against a build whose `LifecycleDay` was 10 s.
The other rows omit the cases that name versioning, encryption, logging, object lock or bucket policies.

| selection | passed | failed | skipped | failures |
|---|---|---|---|---|
| `lifecycle` | 19 | 17 | 12 | 10 enable versioning. 5 use actions for versions or a transition, and get 501. 2 put a prefix and a tag into a `Filter` without `And`, which gets `MalformedXML`. The skipped ones need storage classes for transitions. |
| `post_object` | 29 | 7 | | the ACL `public-read-write` |
| `acl` | 20 | 26 | | 20 use other ACLs or grants, and one uses versioning. 4 expect another error code, and one expects an empty list of grants. |
| tags | 11 | 0 | | |
| public access block | 6 | 3 | | They use other policies or ACLs, and get 501. |
| self-copy | 2 | 0 | | |

The suite has no cases for the feeds, recovery, erasure or migration.
