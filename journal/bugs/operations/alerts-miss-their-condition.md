# No alert fired for repaired corruption, or for unreadable volumes in a mass failure

Status: fixed

**Found by** a model testing the operator's commands. It evaluated the rules on real scrapes.

**Cause.** The first rule lacked the counter of repairs in place. The gauges of short volumes came from the scheduler, for which silent nodes stay available in a mass failure.

**Fix.** The rule has that counter, which starts at zero. During a mass failure a scrape of the leader counts by an audit, as `status` does.

**Test.** `TestGaugeCountsUnreadableVolumesInAMassFailure`, and a case in `deploy/alerts_test.yaml`.

**Cost.** Such a scrape calls every store.
