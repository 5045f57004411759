# How does a feed have every upload, without work for each?

## Problem

After a signed upload only the phone knows the ID, so nothing can transcode or moderate it. The directory is off the upload path, and 50,000 uploads a second must stay off it.

## Decision

Each gateway already reports every 3 s how far each of its volumes is settled, with the tenants' usage. After a crash the leader reads the unreported headers. Applying either report now also appends
*ranges* of needles to the delete history, which has the positions, cursors, archives and detection of gaps. The gateway that serves a page reads those needles' headers, and signs their IDs.
So an upload adds no call, sync or write, and a cluster without a consumer reads no header. An unacknowledged needle gets a range too, because a keyed repeat may return its ID.

| option (argued, none was built) | why not |
|---|---|
| the IDs in the reports | 23 bytes for each upload are 3 TB of history in each directory for 30 days, also without a consumer. |
| a cursor with a position in each open volume | A fleet has 10,000 open volumes. |
| a second log with its own positions | It would repeat the history's scans, backups, archives and rules for rollbacks. |

## Skipping other tenants

A page used to charge all tenants' IDs, so one delete took 3 pages beside 4,000 others, and 21 beside 40,000. Uploads in the same log would make that worse.
The leader now indexes each 4,096 positions by tenant and feed, in memory, when a consumer first passes them. An index in the state would add writes to Raft's apply loop, which limits the rate of deletes.
The first position of an epoch and a missing record stop every consumer, so the checks for gaps are unchanged. After an election the index is built again, from the consumers' cursors on.

One delete now takes one page beside both. One consumer read 1,000 uploads in 10 ms, and 30,000 in 0.2 s (one run, on tmpfs). No run had hard disks.

## Limits

A volume is settled only up to its first upload in progress, so a slow large upload delays the IDs behind it. A tenant's page reads the headers of all needles in its ranges, also those of others.
