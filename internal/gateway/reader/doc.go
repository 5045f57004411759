// Package reader returns verified bytes of a needle from wherever they can be had soonest.
//
// A read is answered inline if the local store has the bytes in memory. Otherwise it uses the cache of popular
// needles, or the loop in read.go over its sources: the local disk and the other holders, the degraded paths (decoding
// at a parity holder, and the other site), and the directories, which may have a tombstone. Only errcode.ErrDeleted says
// that the needle does not exist. Every other error is retryable.
//
// # Choosing the source
//
// Each source has a cost: the latency that a read accepts in order to avoid it. The gateway calls the cheapest:
//
//   - A replica or data fragment: 0.
//   - A decode; the other site: 50 ms; 75 ms (degraded_read swaps them).
//   - A node that lost to a hedge in the last 2 s: unchanged, but it is called after other sources of that cost.
//   - A suspect node or disk: 100 ms more.
//   - A directory, for a tombstone or a newer route: 200 ms.
//   - A node that is down, or that failed a call in the last 2 s: 250 ms more.
//
// Each call has a time limit: the cost of the next source, but at least 18 ms and at most 2 s. A store that predicts a
// longer wait refuses without a seek, and its prediction becomes its cost. For example, a fragment's holder that
// predicts 120 ms is passed over for a decode. If every source refuses, the answer is 503. A decode reads from the four
// fragments whose disks predict the shortest waits, and refuses only in favour of a holder.
//
// An overdue call is hedged: after the 95th percentile of recent reads (at most 50 ms) plus twice its cost, the next
// source is called too. A decode follows a holder after 1.5 times that percentile, plus twice the latency that a
// decoder has predicted. A holder that beats such a hedge raises that delay to its own latency, up to 50 ms, and a
// decode that wins halves it. A call has stalled after 500 ms plus four times the percentile.
//
// A gateway has these budgets for further calls:
//
//   - After all earlier ones have failed: none.
//   - A hedge, or a degraded read around a holder that is only busy: hedge_percent of the successful reads, after a
//     burst of 256. At most four in a burst may need a new connection.
//   - Beside calls that have stalled or whose node is suspect: as much again, after a burst of 64. A prompt answer
//     returns the tokens, and the last three are for reads that need several. Without tokens, a read waits 4 s for its
//     next call.
//   - Beside a stalled node that answered no read during another read's failover: none, for 2 s or until that node
//     answers.
//
// Both bursts are 8 at a gateway's start, and grow by one with each successful read. Each call has its request's
// deadline. A hedge is cancelled when its read ends, unless it already crosses the link. The first call continues until
// it has stalled, which marks its node as failed.
//
// A store marks a needle as hot in its replies after eight reads in about 2 s. A gateway then caches it at once, and
// asks a holder once a second whether it is deleted.
//
// Gateways get a hot needle of 1 MiB or more from each other. A site's gateways form groups whose size is the cube root
// of their number, about 12 for 1,500. A group reads the needle from its first member, the distributor. The
// distributors form such groups too, and only the first of those read from a holder. If a distributor fails, or has not
// answered in about 0.6 s, its group goes to the holders.
package reader
