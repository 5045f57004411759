# Stores did not report their tombstones to a rebuilt directory if they had leased from the other site meanwhile.

Status: fixed

- **Found by** a model testing the backup, restore and upgrade tools.
- **Symptom:** 30 of 30 objects that site a had taken down during site b's outage were served by site b after the rebuild of site a's directory.
- **Cause:** A store compares a volume with a directory if its cursor has another incarnation. The other site's grants had already given it a cursor for the new one.
- **Fix:** A store takes such a cursor for its own site only if the incarnation stays the same.
- **Test:** `TestStoreThatLeasedFromTheOtherSiteReportsToItsRebuiltDirectory`. The finder's script expects a pending takedown to exit with 0, which was a bug too, so it was rerun with a check for the word `pending` instead.
- **Cost:** After a rebuild, every store fetches its tombstones once from its own site.
