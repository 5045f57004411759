// Package placement chooses the disks for new shards. It performs no I/O.
//
// # Preferences
//
// Shards of a volume never share a machine, and go only to responding, inventoried disks with room. Among those, the
// leader prefers a disk that is, in this order:
//
//  1. healthy, not avoided by the writer, in another rack, of the right class (flash or hard disk) and, for a job, at
//     most 95% full;
//  2. in the writer's own store, except for a spare volume or in a site of more than 384 nodes;
//  3. least loaded.
//
// Load is a disk's number of open volumes, with spares as a quarter, relative to its free space. Free space counts up
// to twice the mean, so an empty node fills faster without taking all uploads. Shards that jobs build go by free space
// alone. Above 1,024 disks, a random 256 compete for each shard, and all do if none of those meets the first
// preference. On hard disks, the gateways' primary volumes for images avoid each other, because a disk would seek
// between them at every append.
//
// For two hours after a restart under a reservation, a node takes up to 2.5 times the mean load. During a rolling
// restart, new volumes therefore open on nodes that have already restarted, and are not sealed again by the next rack.
package placement
