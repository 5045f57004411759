# `recover --since` called the delete history incomplete although nothing was lost.

Status: fixed

- **Found by:** a model's [recorded check](../../reviews/purge-flash-names-recorded-check.md), and then staged on real processes.
- **Cause:** a store got a volume's tombstones from the other site's directory, and returned to its own before they had crossed the link. It reported them as lost, which moves the history's start.
- **Fix:** for a volume without an earlier cursor of its own directory, the store first asks the other site's, and reports only the tombstones that it lacks too.
- **Rejected:** skipping the report would hide a rollback of both directories. Letting the other leader decide on receipt fails if stores of both sites report at once.
- **What failed:** the first fix asked only if the process had had a lease from the other site, which a restart forgets.
- **Cost:** one call before such a report, which needs the link anyway.
- **Test:** `TestTombstoneFromTheOtherSiteIsReportedOnlyIfThatSiteHasLostIt`, `TestTombstoneOfAnUnknownSourceIsNotReportedBeforeTheOtherSiteAnswers`.
