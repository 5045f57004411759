# Listing a fleet

## Problem

`admin list` read one header per seek, from one disk at a time: 93 objects a second on emulated hard disks, or 14 years for 40 billion. Its cursor
appeared only in an error message, so a killed listing started again.

## Options

| option | cost of an object | verdict |
|---|---|---|
| a file of headers beside each shard | almost none | a new format that every job must write and every erasure must cover; old volumes lack it |
| headers collected by scrubs and rewrites | none | cannot list a day's uploads within an hour |
| one seek each, on all disks | 11 ms, measured | enough for a day only if nearly all disks take part |
| **neighbouring headers in one read of up to 2 MiB, on all disks** | 1.8 ms, measured | chosen |

The first two were rejected on paper. Skipping an image takes a hard disk longer than reading it. Flash reads only the headers.
On four disks the listing went from 97 s to 6 s; the old run had reads beside it for its first 40 s, and took 100 s on another machine. The shared reads give a factor of six in disk time, and
parallelism gives the rest.

Ordered output would buffer up to 4,096 volumes, so the order is now arbitrary. The cursor lists the position in each unfinished volume. A checkpoint is that
cursor and a length of the output, which makes a resumed list exact. It also fixes the times of `--since 24h`.

The directory filters volumes by their times of creation and sealing. It decodes only those fields, in 4 µs a record.

## Export

An export is the same scan with a download before each commit. One archive would need its pages written whole, and so one volume at a time; hence a file for each object.
One `syncfs` for each checkpoint replaces a sync for each file. The first export to a full disk hung, because a cancelled search for a live node never returned.
