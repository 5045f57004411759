# A rebuilt directory erases its site's trash in volumes that the other site has emptied

Status: open

**Found by** a model testing the fixes. After `admin compact --all --only-site b` and a rebuild of site a's directory, deleted objects were on no disk within 2 minutes, and `recover` failed. `4475eda` does the same.

**Cause.** The import marks a volume as empty if the sender has erased it, and no shard of an empty volume is kept for its trash.

**Tried.** Keeping the shards of an imported empty volume for their trash made the finder's script pass, and `recover` worked. It broke `TestOldFilesOfADroppedVolumeAreErasedAfterARestore`:
after a compaction in both sites, an old disk brought the erased bytes back for the rest of the retention. The importing site gets the same summary and the same shards in both cases, so the change was undone.
A fix has to record in summaries, scans and backups which sites an administrator has compacted.

**Test.** `TestRebuiltDirectoryKeepsTrashThatOnlyTheOtherSiteErased` is expected to fail.

**Cost.** None.
