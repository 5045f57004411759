# After the loss of all its nodes, repairs fill a smaller site and stop uploads

Status: open

- **Found by:** a model reviewing the rebuild of a site.
- **Cause:** only a rebuilt directory runs a [resync](rebuild-fills-small-site.md), which leaves a reserve for uploads. If the directory survives, each volume is a repair without redundancy, which may fill the disks. No object is lost.
- **Not tried:** treating a volume whose shards are all on abandoned disks as a resync. The stores and the other site's survey would have to accept one in a site that was never rebuilt.
- **Test:** `TestRepairsAfterTheLossOfAllNodesLeaveSpaceForUploads`, which is expected to fail.
