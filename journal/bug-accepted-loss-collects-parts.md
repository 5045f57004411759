# The collector took a manifest whose loss was accepted for absent, although the other site served it.

Status: fixed

**Found by** a model reviewing the irreversible paths.

**How it showed.** During a cut, a manifest was damaged in one site and given up with `accept-loss`. After the cut both sites served the object, until a search deleted its parts.

**Cause.** An acceptance is revocable, but the collector turned it into tombstones.

**Fix.** While a lost needle may be an acknowledged manifest, the collector keeps that writer's unnamed parts and raises its alert. `admin compact --all --force` deletes them.

**Tests.** `TestAcceptedLossStopsASweepUnlessItIsForced` replaces a test that asserted the faulty behaviour.

**Cost.** After an accepted loss, the same writer's abandoned parts need an operator.
