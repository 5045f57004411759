# `safe-to-restart` approved the only node of a site that had a needle

Status: fixed

- **Found by:** a model reading the code, and staged with simulated stores.
- **Symptom:** a repair omitted a needle while both holders were down. One returned, and its restart was approved before the next repair had copied the needle.
- **Cause:** the check counted the remaining replicas, whatever they omitted.
- **Fix:** for a volume with missing needles, it refuses if the nodes have a live needle that all other replicas omit.
- **Wrong guess:** that every recorded replica counts. A second holder that was down made the restart safe, so only replicas that the audit has confirmed count now.
- **Cost:** such a restart waits for that repair.
- **Test:** `TestOnlyHolderOfANeedleIsUnsafeToRestart`.
