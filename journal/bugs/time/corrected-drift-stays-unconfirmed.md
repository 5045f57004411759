# After NTP corrected one site's drift, its expiring objects got 503 for good

Status: fixed

**Found by** a model testing the fixes. [The fix for clock steps](wrong-clocks-destroy-unexpired.md) had caused it.

**Cause.** The site's time followed a drift of 12 s, still counted as confirmed by the other site, and so refused the step back.

**Fix.** A confirmation ends when the sites' times are 5 to 10 s apart, which a drift passes through and a large step does not. A step is then accepted if the other site agrees with it.

**Test.** `TestSiteTimeIgnoresAStepUnlessItCorrectsAnUnconfirmedStart`.

**Cost.** None.
