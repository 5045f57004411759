# A late purge of reused data fragments made the parity that arrived later useless

Status: fixed

- **Found by:** a model testing [the purge before a resync](degraded-stripe-outlasts-deadline.md), which caused it.
- **Symptom:** old nodes with fragments 0 and 1 rejoined a substitute, and those with 4 and 5 came later. After the loss of the other site, 12 of 84 live objects were unreadable, although four undamaged fragments had returned.
- **Cause:** a data fragment may be purged only after its parity. The planner waited for parity that was recorded and absent, but a substitute has no record of a fragment before it arrives.
- **Wrong guess:** that the check for absent parity covered a resync. The fix's test attached both parity fragments.
- **Fix:** before its resync, a stripe is purged only if both parity fragments are present.
- **Test:** `TestLatePurgeOfReusedDataFragmentsWaitsForBothParityFragments`.
- **Cost:** other reused fragments keep their deleted bytes until the resync copies the volume, as in version 4. `HaystoreErasureOverdue` fires.
