# After the loss of all its nodes, repairs fill a smaller site and stop uploads

Status: fixed

- **Found by:** a model reviewing the rebuild of a site.
- **Cause:** only a rebuilt directory runs a [resync](rebuild-fills-small-site.md), which leaves a reserve for uploads. If the directory survives, each volume is a repair without redundancy, which may fill the disks. No object is lost.
- **Fix:** the leader adds up the repairs of the volumes that have no usable shard in the site. While they exceed its free space, they stop at the limit of other background work, and build both replicas at once.
  Filling the disks would save few volumes more, and stop uploads in both sites.
- **Rejected (argued, not built):** that limit for every such volume. After the loss of two machines in a full site, the few volumes without any shard would wait while safer ones are repaired.
- **Cost:** up to 5% of the capacity stays free while volumes are in one site only. Unlike a resync, the repairs do not prefer new volumes, and the reserve does not depend on the upload rate.
- **Test:** `TestRepairsAfterTheLossOfAllNodesLeaveSpaceForUploads`.
