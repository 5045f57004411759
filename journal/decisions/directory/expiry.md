# Expiring objects

## Problem

Stories live for a day. Deleting each would cost a tombstone that is kept for good, and a rewrite of its volume. No option below was measured.

## Dropping a volume

A separate "expired" state would need its own case in sealing, planning, the removal proof, the audit, the listing and the collector of parts.
Two votes instead merge into the exact length 0, which all of those already handle.

A vote is final. If it went by the leader's clock, one brief error in each site, even months apart, would destroy a volume.
It therefore goes by the median of the nodes' clocks. A first version let the leader's clock break ties. In a site of two machines, where
the leader shares one, that let one wrong clock confirm itself.

## Grouping

| volume expiries | for a TTL of a day | with many different TTLs |
|---|---|---|
| every hour | 96 volumes a day for each gateway, 2% more space | one set of open volumes for each hour |
| **a power of two up to half of the TTL** | 11 a day, 19% more space on average | at most four sets for each doubling of the TTL |

Each volume leaves a record for good, and space is only borrowed, so the coarse steps won. At 3,000 gateways they still add 12 million records a year.

## The header

`admin list` rebuilds IDs from needle headers, so those need the expiry. A longer header would have changed every offset computation.
The spare byte and the three bytes above the 40-bit object size hold it instead.
