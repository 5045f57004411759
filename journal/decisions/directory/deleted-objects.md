# Recovery, takedowns and the proof of erasure

None of these may add a row per object to the directory.

| need | options | choice |
|---|---|---|
| the deletes of a time range | a time in each tombstone entry is lost when entries are folded; a log in the directory is a row per delete | each gateway's own log, which the audit needs anyway. It stores the ID without its MAC, and the gateway signs it again for an admin. A lost gateway loses its part |
| marking a takedown | a second kind of tombstone needs its own sync, digest and backup | an ordinary tombstone at a sequence number that names no needle, as upload fences do |
| proof of erasure | the directory's record has only a count of dropped needles; an inspection for removal cancels permits, and excludes a damaged needle whose bytes remain | a call of its own to every recorded shard, retired ones included |
| the parts of an erased manifest | keeping deleted manifests would keep their volumes from ever being empty | the question is widened to all volumes of the same writer process, as the collector does. It can stay `pending` because of another object |

The first version asked only for deleted parts. It would have called an object erased whose manifest was unreadable at the delete, and whose parts
the collector had not reached yet. Parts that no manifest names now count too.
