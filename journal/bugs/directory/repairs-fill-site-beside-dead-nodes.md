# After the loss of all nodes, repairs filled the site if some dead nodes were not replaced

Status: fixed

- **Found by:** a model testing [an earlier fix](repairs-of-empty-site-keep-no-reserve.md). Two of five nodes returned with small empty disks, and uploads then got 503 `site_full` in both sites.
- **Cause:** a mass failure keeps the dead nodes suspect, so their replicas still counted. A volume with one of them was no lost volume, and its repair could fill the disks.
- **Fix:** a volume counts as lost while no responding disk has a usable shard of it.
- **Wrong guess:** to count only available disks. A suspect node's disks are available, and the site filled again.
- **Cost:** in a full site, the repair of a volume whose last replica is silent stops at 95% until that disk responds.
- **Test:** `TestRepairBesideASilentReplicaCountsAsALostVolume`.
