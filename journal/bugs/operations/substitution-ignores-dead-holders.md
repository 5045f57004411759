# `substitute-site` fenced the only readable copy without `--force` if the survivor's holders were dead

Status: fixed

- **Found by:** a model testing the operator's tools. During a cut, both holders of a volume in the survivor died. The drill and the substitution exited with 0 in 3 of 3 runs, and the objects then got 503 everywhere.
- **Cause:** [the check](substitution-check-ignores-resync.md) only found volumes that had never had a shard in the survivor. A record on a dead or removed disk counted.
- **Fix:** the command also runs an audit, and needs `--force` if a needle has no source in the survivor, or if the audit does not end within 15 s.
- **Cost:** one audit for each drill and substitution. Two holders that are only briefly down, or a needle that both sites have lost, need `--force` too. The simulator's operator now passes it after that refusal alone, because it switches while most of the survivor's stores are cut off.
- **Test:** `TestSubstitutionNeedsForceWhileBothHoldersOfAVolumeAreDown`.
