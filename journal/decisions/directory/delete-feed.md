# How does a consumer follow deletes without missing one?

## Problem

A CDN with a long cache lifetime must purge every deleted ID. The [delete history](delete-history.md) has them, but its keys are times, and a record of the other site can arrive
after any delay. A consumer also changes its gateway and its site.

## Decision

Each site numbers its own records densely, and adds its leader's epoch, like an index and a term. Both directories index the history by site and number.
A cursor is the last position in each site's records, so it means the same in both.

| situation | answer |
|---|---|
| the next number is missing or trimmed, or the cursor's number has another epoch | 410 |
| a delete has no record, or a record arrives behind its site's head after a rollback | 410, once for each cursor |
| the cursor is ahead, in the head's epoch or the next | it is moved back to the head, and the consumer may get repeats |
| the cursor is ahead by more epochs | the gateway asks the other site, which numbered those records; 503 during a cut |

The numbers count all tenants' deletes, so the cursor is encrypted under a directory key.

| option | why not (argued, none was built) |
|---|---|
| the time as the cursor, with a delay | A takedown while the link is cut reaches the other site hours later, behind the cursor. |
| each directory's order of arrival | Exact in one site, but a change of site has to replay everything. |
| serving only records that both sites have | It withholds takedowns while a site is dark. |
| a count for every epoch in the cursor | Never a needless 410, but the cursor grows with each election. |
| a flag for a gap in a 200 | A consumer that ignores it skips deletes silently. |

The index takes about 40 bytes for each record, which `delete_history_size` does not count.

## Check

`TestSimulatedFeedNeverSkipsADelete` runs both state machines with deletes, late outboxes, elections, clock steps, trims and rebuilds, and reads from random sites.
It found that a trim reset the heads, after which numbers were used twice and deletes skipped. 3,000 seeds pass since. It has no rollback and no restore.
