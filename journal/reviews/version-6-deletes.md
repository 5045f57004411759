# Tests of the delete backlog, the history's archives and four earlier fixes

A model that did not write the code tested `a4cc49ff` and its next commits, with real processes on three cores of a busy machine. Each scenario ran once. Unless a row says otherwise, `delete_history_size` was 1 KiB.

| scenario | result |
|---|---|
| Three recorded runs: 361,989 requests, 55 faults. They had elections, cuts, pauses, full sites, two rollbacks and two rebuilds of a directory. | No lost data, undone delete, skipped delete in the feed or false `erased`. Each 410 of a repeat followed its object's delete or had a TTL, and no repeat returned an ID whose delete was acknowledged. |
| 4.2 million deletes of 55,000 objects, at 89,000/s before the faults, with six recounts and six killed leaders, on 2 x 3 nodes | In 1,644 probes the last 200 came 1.1 s after the acknowledgement (p99 0.1 s). The usage was exact in the end, and never low. Both feeds and `recover` had every object, also after a rebuild. |
| A rolling upgrade from `6e95e61a` during 20,395 deletes and two recounts, with a history of 6 MiB that needed no archive | Members of both builds had equal states after two rounds of elections. The usage was exact. |
| `compact --all`, with and without `--force`; a rollback; a crash of all gateways; a dark site; a restore; a full quota; `max_object_size` of 1 KiB | The trash stayed until `--purge-trash`. No listing or usage had an archive. After the restore `recover` found the later deletes in the logs, and exited with 1. |
| Outages of 48 and 1,000 hours, before and after `confirm-time` | Archives were written meanwhile. After the longer one the earlier archives had expired, and the feed and `recover` said so. |
| All four replicas of the archives removed | **Bug, fixed:** the feed answered 503 even after `accept-loss`, and would have for 30 days. |
| Five pauses of 4 s during 23,041 keyed uploads | 99 duplicates stayed, and were deleted with their winners. The usage ended two objects low, and was marked as an estimate. |

## Tests

Eighteen mutations each removed one fix or rule. Two survived the tests that were run for them, and now have one each: the recount's wait for the backlog, and the gateway's loop that detects pauses.
The checker's rule for pauses had no test either. The boot ID's test covers only the formatting, and was not mutated.

The replaced tests are as strict as their predecessors, or their mechanism is gone. Two that trim the history by size are pinned to version 5, which alone does that.
The soak's checker excuses an orphan only for a pause of 2.5 s or more at its own gateway, which overlaps an upload of that size and time or follows it within 1 s.

## Not tried

A substitution, power losses, archives in stripes, the real end of 30 days, a backlog of 32 MiB with real processes, and more than six stores.

## Leads, from reading

- Each repeat of a keyed, signed or tus upload makes the leader read all tombstones of a volume. A storm of retries was not measured.
- An unreadable archive stalls the feed although the other site's archives may have the same records. It also delays the page of duplicates whose search reaches it.
- If a term's first search for abandoned parts fails for a writer of version 3, erasures wait for the next one: a day by default, or `compact --all`.
- Any unreadable needle in the trash turns a writer's abandoned parts into trash, which can delay the erasure of large objects by `trash_retention`.
- After an archive has expired or is given up, a request without a cursor gets 410 until the pointer is dropped.
- A pause also keeps the objects of a refused S3 write and of a failed `recover` (seen once each). The first stayed beyond `erase_deadline`.
