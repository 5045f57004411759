# Before cluster version 4 is committed, `drain --force` is not forced

Status: fixed

- **Found by:** a model testing fleet management, with `directory.max_cluster_version = 3`. The drain was accepted, and its jobs waited for space.
- **Cause:** the command loses the flag below version 4, but the limit of 95% applied at every version.
- **Fix:** below version 4 every drain is forced, as in the builds of those versions. Its start is still checked without `--force`.
- **Cost:** a drain that runs through the commit of version 4 becomes an ordinary one, since nothing records its flag. `status` then says that it waits for space, and repeating the command forces it.
- **Test:** `TestDrainIsForcedBeforeClusterVersion4`.
