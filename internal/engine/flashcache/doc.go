// Package flashcache keeps the most read records of one hard disk in a ring on flash.
//
// Each record is encrypted under a secret of its own, which only the key table on the hard disk has. The flash disk
// alone therefore reveals nothing, erasing a record takes no access to it, and a stale or damaged ring fails
// authentication and counts as a miss. Only erasures are synced. See journal/decisions/store/flash-cache.md.
//
// The cache knows nothing of leases and tombstones.
//
// # Behaviour
//
// The cache follows these rules:
//
//   - Admission: From the second read on. Once the ring is full, an image must be read more often than those that it
//     displaces. Counts halve as reads accumulate.
//   - Wear: at most a byte for every four that miss the cache.
//   - Memory: 160 bytes for each 96 KiB of the rings, within 1/32 of memory_limit.
//   - Erasure: A purge or the removal of a shard first overwrites the keys and syncs them, without any access to flash.
//     A mount erases those that have no shard. So a shard that lacks a needle proves that the cache does too.
//   - Restart: The entries stay. Their counts return to those of their admission.
//   - The ring is damaged, stale, stalled or absent: The hard disk serves the read. A start without the flash disk
//     empties the cache.
//   - The key table fails: It is deleted. Until that succeeds, the disk's purges and removals fail.
package flashcache
