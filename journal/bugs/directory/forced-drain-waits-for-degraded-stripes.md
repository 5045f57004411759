# `drain --force` never moves the fragment of a degraded stripe

Status: fixed

- **Found by:** a model testing fleet management, in a site above 95% that had lost a node. `status` listed no waiting drain job and no cause.
- **Cause:** a volume's repair precedes its drain, and had the limit of 95% whatever the drain's flag. A demotion without space held up a volume's drain and spread in the same way.
- **Fix:** the repair of a volume with a shard in a forced drain may fill the disks. A demotion falls back to the drain or spread, which may use flash. A drain's problems name every kind of preceding job that waits for space.
- **Cost:** a forced drain also takes the space for the lost fragment.
- **Tests:** `TestForcedDrainMovesTheFragmentOfADegradedStripe`, `TestDrainDoesNotWaitForADemotionWithoutSpace`.
