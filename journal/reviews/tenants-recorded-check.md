# A recorded check of tenants, stored headers and the feed of deletes

A model that did not write the code checked the manual's promises on local clusters of unchanged binaries.
**It found no loss. It fixed one wrong answer through the CDN and three other defects. A false gap in the feed is open.**

## Under faults

Two runs of six to seven minutes on 2 x 7 nodes recorded 59,323 requests of five tenants, three of them private. Run 1 had `1975fc95`, and run 2 also the fixes below.
The 32 faults were kills, pauses, isolations and link cuts of up to 70 s, one at a time. Each run ended with the loss of a site and a node.

| promise | result |
|---|---|
| P1 to P4, names, one ID for each tenant's idempotency key | no violation |
| stored headers and `private`, also for hot objects and with about 140 degraded reads | right in 15,038 reads |
| `Last-Modified` is the upload's time, and never changes | right for 2,525 objects |
| another tenant cannot read a private object, or delete or sign any | none of 4,732 requests succeeded |
| revocation within 60 s | the latest accepted use was after 33 s |
| the feed has only its tenant's deletes, and skips none silently | no violation, but see below |

Without faults, a second tenant got the same refusal for a live, deleted, expired and unissued private ID, directly and through the three shipped proxies.
All 41 S3 calls were refused too, including copies and multipart IDs. `/metrics` and `/status` showed no ID, bucket or key.

## Fixed

| defect | cause and fix | test |
|---|---|---|
| The CDN served one tenant's S3 object under another's ID. | nginx keyed `/BUCKET/../v1/objects/ID` by its normalized path, but forwarded the raw one. It now fetches the path of its key. | `TestCDNFetchesThePathOfItsCacheKey` |
| A shared cache served a private tenant's S3 object anonymously. | A stored `max-age` replaced `private`, which now stays. | `TestTenants/caches` |
| A quota of 1 MiB took a chunked upload of 40 MiB, and tus uploads after its exhaustion. | Only the declared size was checked, at the start. Now the final size and each `PATCH` are too. | `TestQuotaApplies...`; none for S3 bodies of unknown size |
| Objects with accepted headers always got 502 or 503 through a proxy. | They exceeded nginx's 4 KiB or HAProxy's 101 fields. Both limits are raised, and a native upload stores at most 64 fields. | `TestProxiesPassTheLargestStoredHeaders` |

## Open

- In both runs site a's feed began to answer `410 feed_gap`, after 323 and 290 s, without a restore, rollback or rebuild. Site b's did not. [Reordered pushes](../bugs/deletes/reordered-pushes-break-feed.md) reproduce it.
  In run 1 the reader, which ignored the 410, ended without 14 deletes.
- About 80 s after run 1's load, usage was marked accurate with 174 objects for a tenant that had 183. Its bytes were within 0.6%. Later values were not recorded. [Repeats of failed uploads](../bugs/directory/small-tenant-usage-is-wrong.md) reproduce it.
- Four keyed or signed uploads had a live duplicate at the end. [Two crashes](../bugs/uploads/unreported-winner-keeps-duplicate.md) have that effect.

## Not covered

Restores, upgrades, lost disks, wrong clocks, expiry under faults, revocation in one site alone, browsers and peak rates.
