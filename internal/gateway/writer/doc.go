// Package writer chooses the volumes in which needles become durable. Package replication makes them so.
//
// Images and clips have separate volume pools. An active volume pool keeps two open volumes with no store in common: a primary,
// which prefers this process's own store, and a spare. An append that is overdue on one volume is hedged to
// the other. Only the last attempt can win, and its needle names the earlier ones, so that its stores can have them discarded.
//
// # Overdue appends
//
// An append is overdue once its stores have taken three times their median, and at least 40 ms per MiB. From 2 MiB on,
// they also get three times as long as its faster site took. That time counts from its arrival at the relay, so a slow
// link makes no append overdue. An overdue append is hedged to the other volume, within a budget of 5% of the appends.
// Only an upload's last attempt can win, and its needle names the earlier ones. The stores report those names, and keep
// the shard until a store of each earlier attempt has its tombstone. Before the directory commits that, a store
// compares the attempt's header. The directory also links the two volumes for erasure-status. No upload waits for any
// of this.
//
// The state of an open volume has these effects:
//
//   - Its oldest append is overdue: appends go to the volume that is least late.
//   - Its last append was overdue: the same for a while, which is 30 s if it was 120 ms late, and much less after a shorter
//     delay.
//   - Overdue for 250 ms without a commit, or longer while all stores are slow: its appends are hedged without the
//     budget, and another volume opens if none is free of the late stores.
//   - A third replica lags by 250 ms or 32 MiB: appends go to a volume without that store.
//   - No commit or a lag for 30 s while the link is up, or a replica fails: it is sealed.
//   - Full, or its gateway is idle for 30 minutes: it is sealed.
//
// Frequent images reach the local stores in batches, up to half a round trip or 15 ms late.
package writer
