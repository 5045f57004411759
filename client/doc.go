// Package client is the Go client for haystore.
//
// Reads go straight to a server that holds the object, are hedged when it is slow, resume when a download breaks,
// and fail over to the other site. Uploads and whole-object reads are checked against the checksum in the object's ID,
// so corruption anywhere between the two applications is detected. For a whole program, see examples/go.
//
// # Direct reads
//
// In either site, a read goes to the holder with the fewest of the client's reads in flight and the shortest wait for
// its CPU. The first read of a volume is redirected, and the client remembers 65,536 volumes. A viral object is read
// through URLs, so list many gateways or a balancer there. While no holder answers, direct reads pause for 10 s;
// DisableDirectReads saves those attempts.
//
// # Routing by ID
//
// With RouteReadsFromSite, a read starts in the site that its ID names. Each site then has its own queue of reads.
//
// # Checksum
//
// Uploads and whole-object reads are checked against the CRC32C in the ID. An upload is read twice, first for its
// digest, so the gateway refuses a corrupt one, which is repeated. A corrupt resumable upload, or stream of 8 MiB or
// more, fails; it is deleted unless it has a caller's key or an upload URL. A corrupt download fails before its last
// bytes. Byte ranges are verified by the gateway only.
//
// # Retries
//
// Up to 8 attempts after network errors, 408, 429 and 5xx, with jittered backoff. Retry-After holds for the site that
// sent it, and the other site is tried meanwhile.
//
// # Retry budget
//
// Retries after overloaded add at most 20% to the answered requests, after a burst of 100. Once link_down has lasted
// for a second, at most 64 writes wait for the link, or 1,024 if their deadline is absent or over a minute away. For
// 20 s afterwards, that bound holds while reads are queued.
// Beyond these budgets a call fails at once with ErrUnavailable.
//
// # Batch traffic
//
// Calls under client.WithBatchPriority(ctx) get the capacity that other traffic leaves. They have no budget, and keep
// retrying in an overload while other calls are answered.
//
// # Failover
//
// Two requests go to the nearest site, then the sites alternate. A gateway that fails is avoided for up to 16 s, and
// then until it passes a probe of /readyz. A 503 counts only for reads or only for writes. A call that makes no
// progress for 0.1 s or more moves on if another gateway answers a probe 0.1 s before its own.
//
// # Site outage
//
// Once the nearest site has answered none of several requests for about 0.4 s, all calls move to the other site, reads
// in flight too. The client probes /readyz in the background, and moves calls back over 20 s, but no faster than the
// site answers. They return sooner if the other site is overloaded or silent.
//
// # Hedging
//
// An overdue read (twice the 95th percentile since it was sent, at least 30 ms) is also sent elsewhere, at most twice.
// Hedges add at most 5% to the reads, after a burst of 20. An overdue delete or upload of up to 1 MiB (three times the
// 95th percentile, at least 0.2 s) is canceled and sent again, at most twice. That adds at most 2%, after a burst of
// 10. Batch writes are not hedged.
//
// # Queues
//
// MaxRequestsInFlight bounds the reads (4,096), deletes and uploads of up to 1 MiB (1,024 each) that wait for a
// response. Further calls queue, and are not sent shortly before their deadline. A wait of StallTimeout uses up an
// attempt.
//
// # Overload
//
// While most responses have waited for a gateway's CPU, that limit falls, down to about 16, and writes take turns with
// the reads. In a queue that keeps growing, the newest call goes first. A call whose deadline is within a minute then
// fails with ErrUnavailable after 2 s, or once 16 times that bound or 16,384 are queued, unless it is batch traffic.
//
// # Connections
//
// Each request in flight and each unfinished Reader has one. A gateway gets 16 reads of up to 1 MiB at once, and that
// limit doubles every 1.4 s while more wait. For a private authority, set TLSConfig: reads through a custom Transport
// need more CPU time.
//
// # Unexpected servers
//
// A stale location may lead to another server, so its failure uses up no attempt and does not count against the site.
// It gets the token only if reads need one. A 404 counts only in the gateway's own format, and a delete only with 204.
// A redirect that would change the method is an error.
//
// # Resumption
//
// A broken download continues with a range request.
//
// # Timeout
//
// An attempt ends after 10 s (StallTimeout) in which the server neither sends nor acknowledges a byte. While its
// connection is alive and its gateway answers /healthz, an upload may wait that long for each MiB, up to 48. The
// context bounds the whole call, even while an upload's body is stalled.
package client
