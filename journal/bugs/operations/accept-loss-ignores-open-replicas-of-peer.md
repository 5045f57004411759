# `accept-loss` gave up an open volume whose replicas the other site recorded

Status: fixed

- **Found by:** a model testing the operator's tools. After a substitution, the survivor's two holders were down. The command sealed their volume at length 0, the audit passed, and `remove-node` took the only copies without `--force`.
- **Cause:** the check cut the other site's open shards at the volume's length, which is 0 until the seal.
- **Fix:** for an open volume, any undamaged shard of the other site refuses the command.
- **Cost:** none.
- **Test:** `TestSubstituteDoesNotGiveUpAnOpenVolumeOfTheSurvivor`.
