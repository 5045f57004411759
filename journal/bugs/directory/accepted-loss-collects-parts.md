# The collector took a manifest whose loss was accepted for absent, although the other site served it.

Status: fixed

**Found by** a model reviewing the irreversible paths.

**How it showed.** During a cut, a manifest was damaged in one site and given up with `accept-loss`. After the cut both sites served the object, until a search deleted its parts.

**Cause.** An acceptance is revocable, but the collector turned it into tombstones.

**Fix.** While a lost needle may be an acknowledged manifest, the collector keeps that writer's unnamed parts and raises its alert. `admin compact --all --force` deletes them.
`accept-loss` fails while the other site does not answer or records an intact shard with the needle. A second model reached the same loss through a cut during a site's rebuild.

**Tests.** `TestAcceptedLossStopsASweepUnlessItIsForced` replaces a test that asserted the faulty behaviour. `TestLossIsNotAcceptedWhileTheOtherSiteIsSilent`,
`TestOnlyAnIntactShardWithTheNeedleBarsTheAcceptanceOfItsLoss`.

**Cost.** After an accepted loss, the same writer's abandoned parts need an operator. No loss can be accepted during a site's outage.
