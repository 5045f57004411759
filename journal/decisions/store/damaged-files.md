# Damaged files, and appends that share a block

## Problem

The engine judged files, not needles. A scan stopped at the first unreadable sector. A file without its superblock and index
did not open, so its deleted photos were never erased and its live ones were no source. A mount cut off whatever followed
the last valid record, although bit rot in the last acknowledged needle looks the same as a torn append. A read-only disk
lost every volume that had been open. And each append rewrote the 4 KiB block that held the end of the previous, acknowledged
record, which a power loss can destroy on all four replicas at once.

## Appends

| option | cost | verdict |
|---|---|---|
| pad every record to 4 KiB | 1.2% of an image for ever, in stripes and on the link; 8 times the space for the smallest objects | no |
| pad each batch, and count the padding in the last record's extent | jobs plan from indexes alone, and would get wrong lengths | no |
| the same, and store each record's padding | 3 more bits per needle, where 30,000 small shards already need 1.8 of the 2 bytes | no |
| **store only end offsets, and derive the start** | none in the index; the padding lasts until the first rewrite | chosen |

These were compared on paper. A record that ends in its predecessor's last block starts where that one ends, and any other
starts at the next block. So small records of one batch still share a block.

The final truncation is to a whole block too: ext4 zeroes the rest of a block that a truncation splits, which is a rewrite.

## A lost superblock

Headers verify only with the volume's salt, which both lost structures held.

| option | verdict |
|---|---|
| ask the directory | offline tools and a site whose directory is gone could not read the file |
| a second superblock at the end | an open file has no end, and existing files have none |
| **run a header's CRC backwards** | chosen |

Every header, even a damaged or forged one, verifies with exactly one salt. So the salts vote, weighted by the bytes of the
records that verify, over 64 MiB: four times what one upload can fill with forged records. Parity cannot be salvaged this way.

## Misdirected writes

The old scan trusted the first plausible header. A record written to a wrong offset then made the needles before it look
dropped, and the file was refused. The scan now collects all records and keeps the longest ascending run.

## Unreadable is not bad

A read error may pass, as when a cable is reseated. Saving an index after one would make the loss permanent, and a file
whose tail was unreadable would pass for a short one. Such a scan is never saved, the shard counts as possibly holding any
needle, and the store scans it again later.

## What stays unsolved

Damage after the last valid record is kept but not counted. Counting it would report a lost needle after most power losses.
If the last needle of the only surviving replica rots before the volume is sealed, it therefore answers 503 without an alarm.
