// Package audit decides whether a site's volumes are safe, from evidence about each shard. It performs no I/O.
//
// # Collecting the evidence
//
//  1. The leader calls every store at the address that readers use, with a hash of each disk's records, which the state
//     keeps current.
//  2. The store checks that each data file exists and has its size. If the hash differs, a second call finds the shards
//     that do. A failed or stalled disk confirms nothing, and neither does a store without a lease.
//  3. The leader reads only the volumes with an unconfirmed shard, and those whose records already show a problem.
//
// Requests that arrive during a round share the next one. An audit reads no needle, so it knows of the damage that
// reads and scrubbing have found.
package audit
