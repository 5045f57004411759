# The starting design

## Problem

Store 40 billion photos and clips in two sites of 1,500 servers, take 50,000 uploads and 700,000 reads a second,
and keep serving when either site goes dark. Per server that is 53 million needles, 67 appends/s and 233 to 467
reads/s, on a dozen hard disks. Seeks are scarce in production and CPU is scarce on test machines.

## Decisions

These were argued from the requirements and from published systems, not measured.

| decision | reason |
|---|---|
| Needles appended to large volumes, offsets in memory (Haystack) | one seek per read |
| The ID carries volume, sequence number, size, checksum and media type under a MAC | no row per object anywhere; a forged ID is refused without I/O |
| One writer per volume, dense sequence numbers, all four replicas acknowledge | every replica is a prefix of one log, so any surviving original bounds the sealed length, and the index stores no keys |
| A slow append is hedged to another volume | no ID exists before the acknowledgement, so the needle can land anywhere |
| One Raft group per site, exchanging facts that only grow | two sites have no majority that survives the loss of either |
| Tombstones in the directories, leases on the stores | a node that missed deletes stops answering by itself |
| 4+2 stripes of contiguous needle runs, in each site | 3x instead of 4x, still one seek per healthy read |

## Rejected

| option | why |
|---|---|
| directory entry per object | 40 billion rows and a lookup on every read |
| one Raft group over both sites | the site without the majority stops when the other goes dark |
| 3 replicas per site with quorum 2 | 50% more writes, and an acknowledged needle may be missing from a replica |
| one 4+2 stripe over both sites | three fragments per site cannot survive a site loss |
| small-cell striping | every healthy read would take four seeks |
| client-chosen keys | needs the per-object name index that this design exists to avoid |

## Refinements made while writing the messages

- **The key's fingerprint is the directory's incarnation.** The first sketch had a random incarnation in the volume
  ID and a key fingerprint in the object ID. Each site bootstraps alone and so needs its own key anyway. One 27-bit
  field now names both, and a rebuilt directory gets a new key and a new volume range in one step.
- **A lease is about a volume's tombstones, not about a copy.** Needles are immutable and bound to their volume and
  sequence number, so any copy that verifies is right. That lets the other site's directory grant leases without
  knowing this site's layout.
- **Stores keep tombstones in memory only.** They cannot answer without a lease, and the lease brings the
  tombstones. A file would add a format and a rollback hazard, to save an estimated 7 MB of transfer per restart.
- **Lease sessions instead of per-copy renewals.** Naming 1,600 to 40,000 copies in every renewal makes traffic grow
  with volumes. A per-node change index on disk would work in one site only. A session in a member's memory works
  in both and costs traffic only for changes.
- **The directory keeps no soft inventory.** Otherwise each new leader would need every store's full list before it
  could plan. Stores report everything once per mount, and events afterwards.
- **Running chunk checksums.** Each chunk's sum is the CRC32C of all content up to its end. Independent sums would
  need a second pass or a CRC combination to get the object's checksum; running sums give it for free, and a
  range needs only the four bytes before it.
