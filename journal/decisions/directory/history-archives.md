# Where do 30 days of deletes fit?

## Problem

A delete takes at least 23 bytes of [history](delete-history.md). 4 GiB last 83 minutes at 37,500 deletes/s, and the trash 72 hours. 30 days are 2.2 TB, which no Raft group should hold.

## Decision

Beyond `delete_history_size`, the leader has a gateway store the oldest records as an object that expires after 31 days. Only then does it commit the pointer that replaces them.
An archive has consecutive positions of one site and epoch, so the feed finds and checks a cursor from the pointer alone. At 37,500/s, 30 days take about 530,000 pointers of 200 bytes (computed).

- **Each directory archives its own copy,** with both sites' records. That stores the history twice, but needs no agreement across the link, and a lost site leaves no records without an owner.
- **Pointers are sync records** in scans, backups and abandoned branches. A scan reads them after the records, and so does a search, because records become archives meanwhile.
- **An imported archive serves the feed only up to the imported head.** A restored site uses the later numbers again.
- **A rolled-back directory that imports an unknown archive reports a gap in the feed.** It cannot compare the branches without reading both. The search still has every record.
- **The object is named, and has an origin like a marker's.** Existing rules then keep it from clients, listings and the usage.
- **Room for later work:** readers skip unknown fields, so a record can gain names, and the content an index by tenant. A pointer lists its tenants, and a tenant's feed already skips the other archives unread.

| option | result |
|---|---|
| each site archives only its own records, and pushes the pointers | Half the bytes, but a substituted site's records need a second rule. Not built. |
| archiving everything at once | Every consumer of the feed would read objects, and small clusters would open volumes for nothing. Not built. |
| dropping records, or refusing deletes, while no archive can be stored | The first loses history. The second keeps a full cluster full. The state grows instead, with a warning. |

## Limits

The leader reads whole archives, and caches 16. Consumers in more archives than that cause a read of 4 MiB for each page.
An archive that both sites have lost makes that directory's feed answer 503 at its positions, and `recover` fail. After `accept-loss` the feed reports a gap instead, so that its consumers move on. The other site's archives are separate objects.
An archive expires by the confirmed time, whereas the trash and the pointers count only running time. After an outage of 31 days the history therefore ends before the trash, and says so.

## Check

36 seeds of the simulator ran with a `delete_history_size` of 1 KiB, and one failed: a retried upload's first attempt outlived the delete of its winner. I guessed that the search for that delete
had missed an archived record. It did read only the state, and now reads the archives too (`TestArchivedDeleteOfAWinnerDiscardsItsDuplicate`). But the seed failed in the same way afterwards.
Its fault had wiped two holders of the upload's register before the winner was recorded, and before the delete, so the history has no part in it.

With real processes and 64 KiB, the feed and `recover --dry-run` each returned all of 248,960 archived deletes, in 0.7 and 3.8 s (one run). No run has archived at 200,000 deletes/s.
