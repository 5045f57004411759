# A site refused a small correction of its clocks, although the other site agreed with it

Status: fixed

**Found by** a model testing the storage core. Expiring objects and signed URLs got 503 until all five members were stopped. [The fix for clock steps](wrong-clocks-destroy-unexpired.md) had caused it.

**Cause.** [The first repair](corrected-drift-stays-unconfirmed.md) needed to see the sites 5 to 10 s apart. They are not if both drift, and it is not seen during a cut.

**Fix.** A step of up to a minute is accepted whenever the other site's time agrees with it. A larger one still needs the restart, because the other site may have started with the same wrong clocks.

**Test.** Two cases of `TestSiteTimeIgnoresAStepUnlessItCorrectsAnUnconfirmedStart`.

**Cost.** If one directory starts while the clocks of both sites are up to a minute ahead, objects expire that much early.
