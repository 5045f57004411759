# Three write replicas, and appends that only one machine knows

A tester who had not written them checked [both changes](../decisions/gateway/two-of-three.md). No acknowledged needle was lost, answered 404, or stayed on one machine of a site.

## Fixed

| bug | found by | fix | test |
|---|---|---|---|
| `erased` while the bytes were on a disk. Two replicas had acknowledged and purged a needle whose sync hung on the third, or had failed there along with the truncation. That store answered from its index. A hedge's loser on a volume with two replicas had the same gap. | reading; the hung sync then on processes | Such a shard reports the deleted needles beyond its index as stored. | `TestOpenWriteReplicaMayStoreADeletedNeedleBeyondItsEnd`, `TestFailedAppendIsStoredUntilItsTruncation` |
| One paused store in the other site held 7 to 9 of 12 clips of 8 MB for over 7 s, and for up to 21 s. Its records filled the relay's memory, and the writer hedges nothing that has yet to cross the link. | a script for two replicas | The relay fails a replica that blocks it for 1 s. The slowest clip takes 2.7 s, against 1.1 to 1.3 s with two replicas (three runs each). | `TestRelayFailsTheLaggingReplicaThatHoldsItsMemory` |
| After a seal, the replica whose store reported last was removed, not the third. Only the first two are on partners, on which the computed chance of loss rests. | reading | The third stays only in place of a short or absent one. | `TestThirdReplicaStaysOnlyInPlaceOfAShortOne` |

Each test failed before its fix.

## Staged lag

Each run had 2 x 3 nodes. One store in each site was cut off from the writer and the relays, and lacked 16 to 20 acknowledged uploads, as its files showed.

| then | result |
|---|---|
| reads through every gateway, a listing, an audit, uploads of 40 MiB | correct |
| the other site and the writer's machine are destroyed, and the site is rebuilt | repaired onto the lagging machine, and into the new site |
| the writer's site and a complete replica are destroyed, and a standby replaces the site | two copies in each site |
| only the lagging stores run | 503, no short listing; the audit and `remove-node` refuse |
| power loss everywhere, with one disk destroyed and the complete replicas late | the audit and `remove-node` refuse until they return |
| old disks beside the lagging stores | the same |
| both directories and three of the four complete replicas are destroyed, and an older backup is restored | every object is listed and repaired |
| three replicas in one site and two in the other, and three complete ones are destroyed | repaired |
| a complete replica is drained | two copies remain |
| an object is erased | its bytes are on no disk, also after the cut ends |
| the writer stays stopped | a later upload is erased |

16 simulator seeds with lagging replicas, hung disks, old disks and erasures passed: 307 faults and 2,651 acknowledged uploads.

## Three as the default

| tests | result |
|---|---|
| `test`, `test/upgrade`, `test/operations`, `test/recovery` (177) | three need a hedge around one paused store; one failure concerned a metric of the name table |
| `internal/directory` (229) | five fail with a fixture that creates four replicas by position |
| `test/interfaces` (90) | one counts the link's bytes for two replicas; with three, late images cross it twice |
| `test/harness` | its check of a stopped cluster's disks cannot tell an open volume from a surplus replica |
| 40 fault scripts | 30 passed, and one found the paused store above. Seven assume two replicas, and pass with two. Two fail for other reasons. |
| a rolling upgrade from version 5 under load | 1,530 requests succeeded |

## Not tried, and leads

- Not staged with a lagging replica: the feed of uploads, tokens' searches, demotion, labelled racks, direct reads, and a change of the setting in a running site. Those were only read, or ran without a lag.
- No process test hedges an upload of a volume with three replicas.
- A failed disk that keeps a failed append counts as examined if the writer crashed before it reported that append.
- A resync's reserve divides the appended bytes by two replicas, so it is 50% too high with three.
- `accept-loss` of an open volume whose disks may return changes nothing, and prints "1 of 1 volumes done".
