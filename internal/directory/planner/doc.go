// Package planner decides what background work a volume needs in its site. It performs no I/O.
//
// # The flash tier
//
// In a site with flash disks:
//
//   - A volume is allocated: Its write replicas go to flash: the writer's own if possible, otherwise other nodes'.
//   - No healthy flash disk has room, or each has a load of 32 volumes: They go to hard disks. If most stores have
//     flash, the volume ends at 1 GiB.
//   - A disk has room for only half a new volume: The store requests the seal of all that disk's volumes. It does so
//     for the largest once open volumes take half of a flash disk, and for those on its hard disks once its flash has
//     room again. The writer appends to them until their successors are open.
//   - A flash disk has less than flash_free_share free, or less than two new volumes: Shards of its sealed volumes are
//     demoted: clips, then replicas of images, then their data fragments.
//   - A repair, drain, spread, conversion or compaction: If at least half of the volume's replicas or data fragments
//     are on flash, the new ones go to flash. Parity goes to hard disks.
//   - A flash disk stalls or dies: As for any disk: appends move to the writer's other volume, reads are decoded, and
//     lost shards are rebuilt.
//
// With routing by ID, a site gets few reads for half of the volumes. If its flash disks have read r times as many
// images of the other half in the last days, the demotion of data fragments multiplies their age by r/2, between 1 and
// 8. Only the excess is demoted, and a volume waits while one of its holders is absent. A volume that cannot become a
// stripe moves as replicas. It counts as images if its needles average at most 1 MiB. Jobs leave a quarter of
// flash_free_share to uploads, and use hard disks instead. Only a rewrite in place, or a repair that finds no hard
// disk, takes that space.
//
// # Erasure
//
// At its phase in the cycle of erasure, a volume with deleted needles is treated by its state:
//
//   - Open: is sealed first.
//   - Has reached compact_garbage_share and is not on flash: is rewritten, on a full site in the reserve of its own
//     disks.
//   - A replica is absent: the other is purged; the absent one keeps the bytes until it returns or is removed.
//   - A fragment is absent: waits for 1/30 of erase_deadline, and is then purged without it.
//   - Still has replicas beside a degraded stripe: waits as long, and the replicas are purged after the stripe.
//   - A parity fragment and another are absent: waits as long, and is then rewritten on other machines. With fewer than
//     four fragments it keeps the bytes, which a decode may need.
//   - Waits for its resync, with a few reused fragments: waits as long, and is then purged in place if both parity
//     fragments are among them, which read from the other site. Otherwise it keeps the bytes, because parity that
//     arrives later may need them.
//   - Its rewrite has waited that long: is purged in place, which needs no space. The rewrite goes before all others,
//     with twice the jobs per node.
//   - Purges keep failing, or the deleted needle is bad: is rewritten.
//   - A surplus shard may hold a missing needle: that shard keeps the bytes, because no removal is safe.
package planner
