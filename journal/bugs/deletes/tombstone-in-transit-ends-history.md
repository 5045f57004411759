# `recover --since` called the delete history incomplete although nothing was lost.

Status: narrowed

- **Found by:** a model's [recorded check](../../reviews/purge-flash-names-recorded-check.md), and then staged on real processes.
- **Cause:** a store got a volume's tombstones from the other site's directory, and returned to its own before they had crossed the link. It reported them as lost, which moves the history's start.
- **Fix:** for a volume that has had leases only from the other site, the store first asks that directory, and reports only the tombstones that it lacks too.
- **Rejected:** skipping the report would hide a rollback of both directories. Letting the other leader decide on receipt fails if stores of both sites report at once.
- **What remains:** a store that restarts between the two leases has forgotten their source. `recover` then searches the logs too, and exits with 1.
- **Test:** `TestTombstoneFromTheOtherSiteIsReportedOnlyIfThatSiteHasLostIt`.
