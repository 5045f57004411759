# The drill passed a standby whose `directory.max_cluster_version` was too low

Status: fixed

- **Found by:** a model testing the operator's tools. After the switch the standby could not follow the survivor's version, so uploads never resumed.
- **Cause:** the check covered only the builds.
- **Fix:** the standby's leader reports its limit, and a lower one than the committed version is refused.
- **Cost:** none.
- **Test:** `TestStandbyWithALowerVersionLimitIsRefused`.
