// Package sitesync exchanges sync records between the leaders of the two directories.
//
// Each leader pushes its outbox, which holds the sync records that arose in its site. A peer that has not imported this
// site's state first gets a full scan, which begins after its incarnation is committed here. From then on its
// predecessor is refused, so every acknowledged sync record is in the scan or reaches the peer through the outbox.
//
// Every request and response carries marks, against which its recipient checks its own history (package rollback).
//
// # Limits and safeguards
//
// The requests that wait for the outbox are limited:
//
//   - Allocation of a volume: The leader runs 64 at a time. One that has waited 2 s is refused, and the gateway repeats
//     it.
//   - Delete: Concurrent deletes share a call and a commit. A gateway calls at most every 5 ms, and the leader commits
//     as often. Above 2,500 calls a second, the leader gives each gateway a longer interval, so that together they make
//     at most 4,000.
//   - Delete of batch traffic: It has its own calls and queue. The leader commits these for half of the time, keeps at
//     most 8,192 unconfirmed, and leaves a quarter of the rate limit's burst to other deletes.
//
// Imported tombstones keep their times. Gateways keep their earlier routes until the stores have reported, for a minute
// at most.
//
// As a safeguard, the leaders compare digests of the tombstones of 4,096 volumes every 5 s, and exchange those that
// differ. A pass over 10 million volumes takes 3.4 hours, or longer above 5 billion tombstones.
package sitesync
