# Starting a standby with a used generation stopped the live site's directory for good

Status: fixed

- **Found by:** a model testing site substitution. It ran `init standby` on a restored copy of the bundles, which issued generation 1 again. Seconds after that standby started, the five members of the live substitute exited.
- **Cause:** a standby polls the survivor's records, and left its passive state once they had its generation. The survivor then took the unknown incarnation for a rebuilt directory.
- **Fix:** it stays passive unless the record names its incarnation, or a node that has served in that generation sends it a heartbeat. The latter keeps the rebuild and the restore of a substitute's directory working without a flag.
- **Rejected:** activating a directory that the survivor calls. The survivor also calls the old site's addresses with its fence, and those machines often become the next standby.
- **Cost:** a substitute that has lost the `data_dir` of every process cannot be rebuilt from its own bundles, and needs a new standby. A standby on the `data_dir` of a substitute's former nodes still looks like a rebuild, so the runbook has them emptied.
- **Tests:** `TestStandbyOfAUsedGenerationStaysPassiveAndIsRefused`, `TestSubstituteCanRebuildItsDirectory`.
