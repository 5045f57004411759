# With the other site dark, signed and expiring reads got 503 although the clocks were right

Status: fixed

**Found by** a model testing the core.

**Cause.** A site with one running node has no median, so its leader gave a restarted gateway no time. Separately, the remedy for a step omitted that gateways keep the last agreed time until the other site returns.

**Fix.** The leader continues the site's time without a median; votes still need one. The remedy includes a restart of the gateways, which cannot tell it from a start of the members under wrong clocks.

**Test.** `TestLastNodeOfAnIsolatedSiteGetsTheTimeAfterARestart`.

**Cost.** None.
