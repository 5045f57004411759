# `substitute-site` fenced the only site that had the old objects, without `--force`

Status: fixed

- **Found by:** a model that substituted site b, and then site a during b's resync. The older objects then got 503 in both sites until site a's old disks were reused.
- **Cause:** the check covered the survivor's directory and names, but not its volumes.
- **First fix, which failed:** a warning. Without `--check` it was printed after the commit, and it came from the leader's memory, which is empty after an election.
- **Fix:** the command reads the committed records, and needs `--force` if a volume has no shard in the survivor.
- **Cost:** it reads the records of the volumes with pending work. It missed [dead holders](substitution-ignores-dead-holders.md).
- **Test:** `TestSubstitutionNeedsForceWhileTheSurvivorLacksAVolume`.
