# The gateway's copy of the volume map

## Problem

Every gateway needs the routes of up to 10 million volumes, in memory that the garbage collector does not scan, and on
disk, so that it can restart and serve while its directory is down.

## Choice

Volume counters are dense, so a route's position gives its volume and no key is stored. A replicated volume is two
32-bit disk indexes. A stripe uses those 8 bytes to point into a second array of 48-byte entries. One fixed entry for
both would cost 480 MB for 10 million volumes, most of which are small and stay replicated. 16-bit indexes were
rejected because 18,000 disks and their replacements could exhaust them.

The file is a log of the directory's pages, each with its cursor, so a change costs one append. It is rewritten when
it exceeds twice its live size. Any intact prefix is a valid state; a snapshot carries its cursor in its last frame, so
that a damaged one is fetched again from the start. Only new keys are synced at once.

Answers to `LookupNeedle` are not stored. They carry no version, so one from a lagging member could overwrite a newer
route for good.

## Measurement

`go test ./internal/gateway/routes -run '^$' -bench Open -benchtime 3x`, with 10 million volumes on 18,000 disks, a tenth of
them striped: 134 MB of heap, a file of 303 MB, and 3.2 s to load it from the page cache on a heavily loaded machine.
The load delays the gateway's start. Storing the pages as they are in memory would shorten it.
