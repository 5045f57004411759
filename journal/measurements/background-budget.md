# One budget for erasing and scrubbing

## Problem

At full size nearly every stripe gets a delete each month, so `erase_deadline` rewrites everything monthly. Scrubbing read it all
twice more. A rewrite started 27 days after a volume's first delete, so a bulk delete would have made all of them due within the last three
days. Garbage was counted in needles, although their sizes differ a thousandfold.

## Options

The figures are computed for 20 TB of stripes on a disk of 200 MB/s, not measured.

| scrubbing beside rewrites every 27 days | disk time | a year |
|---|---|---|
| a pass every 14 days, as before | 19.7% | 1,242 TB |
| 14 days after the last build or scrub | 15.7% | 991 TB |
| **30 days after the last build or scrub** | 11.4% | 721 TB |
| the same, and no read-back of a rewrite | 7.1% | 451 TB |

Only the last is within the rated 550 TB. It was rejected: a shard would replace its sources without ever having been read.
Keeping the cursor and skipping new shards was simpler, but leaves a shard unread for up to two periods.

For spreading, a queue by deadline with a rate limit needs the total of the work and a scan of all volumes. A fixed phase for each volume needs
no state, and survives elections. It does not rewrite an always dirty volume more often. For 27,000 volumes with a delete in
the same second, each day gets 1,000 rewrites to within 1%.

For bytes, sizes in the tombstones would count a repeated delete twice, and enlarge state that is never trimmed. Reports from the stores would
need a commit for each. The leader instead asks for a measurement only when the largest needle's size says that the threshold may have been crossed.

## Trash

`trash_retention` needs each delete's age. A snapshot of the tombstones in the volume's record would be rewritten with every change of that record.
Each tombstone entry has its time in its key instead, and a fold merges only entries of similar age. That leaves two to four entries for each
doubling of the age, up to 30 days.

If the monthly rewrite dropped trash too, one mistaken delete in nine could not be undone for the full 72 hours. It keeps the trash, so the cycle shrinks
from 27 to 24 days, and the figures above rise by an eighth.

## Small volumes

3,000 gateways with four open volumes each seal 4.4 million a year if `max_open_duration` is a day. A due erasure now seals a volume by
itself, so the default is a week, which gives 0.6 million. Volumes below `convert_min_size` then hold at most 42 TB a year, or 0.1% of the
lowest planned growth, so they are not packed. Each restart of an active gateway still leaves up to four small volumes, and an
empty one kept its record and route until [they were dropped](../decisions/directory/dropped-volumes.md).
