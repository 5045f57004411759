# Bulk transfers from the command line

**Problem.** `put`, `get` and `delete` must handle 100,000 files, survive an interruption, and never mistake a file for
uploaded or a partial file for complete.

Figures are from `haystore dev` with 2 x 4 nodes and a 20 ms link, on a 32-core VM that others were loading (load average
100 to 330). Single runs, unless several are listed.

## The worst gap was requests in flight

The first default was 256. Deletes were the slowest command, and mostly waited: each needs a commit in both sites.

| | 256 in flight | 1,024 |
|---|---|---|
| delete 30,000 objects again, alternating | 7.9 s, 7.1 s | 2.6 s, 2.5 s |
| put 20,000 files of 2 KB | 2.8 s | 1.8 s |

1,024 large files at once would only be shed, so each task also counts with its size (up to 16 MiB) against 128 MiB.

| with the final defaults | time |
|---|---|
| put 100,000 files of 2 KB | 5.7 s |
| the same again, all up to date | 3.8 s |
| get them | 14.9 s (22.3 s with 256 in flight; `cp -r` of the tree took 43.9 s) |
| delete them | 5.9 s (25.4 s with 256 in flight) |
| get 30,000 of them to tmpfs | 1.7 s, and 1.7 s with one node paused |
| put 1 GiB | 6.2, 4.8, 3.7 s (curl: 2.9, 4.1, 33.4 s) |
| get 1 GiB to a file | 0.8 s (curl to `/dev/null`: 0.7 s) |

`get` to disk was bound by the file system: a profile showed a kernel spin lock and ext4's `recently_deleted` inode search,
after earlier runs had removed their trees. More parallelism made it worse, so `get` uses 64.

**Open:** with one gateway paused, a put of 1,000 files took 10.2 s, the stall timeout. Hedging an upload in the client would
store a second object whose ID nobody learns, so the client does not.

## Resuming by checksum

Size and modification time would be cheaper to compare, but need more columns, which a spreadsheet rewrites. The ID
already holds the size and CRC32C, so the manifest is just `path,id`, and `get` resumes by the same test. The price is
reading the finished files again. `put` also sends a HEAD for each: without it, a manifest whose objects were deleted, or
that belongs to another cluster, would report a backup that does not exist.

## Lists

Guessing the separator from the first line fails on titles. The parser tries each separator and takes the one under which
every row has an ID, which is a strong test because IDs have one spelling. Rows without an ID are skipped only above the
first entry, and only if nothing in them resembles an ID.

## Location cache

Caching by volume is wrong once a volume is striped, because its four data fragments have different holders. The answer of
`/locations` therefore carries the sequence range for which it holds.
