# A restore resets every quota

Status: fixed

- **Found by:** a model testing restores. A full tenant's usage was 0 until a recount had ended, which takes months in a large site.
- **Cause:** a backup had no usage.
- **Fix:** from cluster version 5, a scan and so a backup has the published sums. The restored directories start from those of the permanent objects, as estimates.
- **Test:** `TestRestoreKeepsTheUsageAsAnEstimate`.
