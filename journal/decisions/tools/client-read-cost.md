# The Go client's reads: CPU time and overload

**Problem.** A thumbnail cost the client more CPU time than the server, and a backlog made it collapse: with 10,000 concurrent reads it served a fifth of what it served
with 32. On 2 x 500 nodes, 9% of the reads were redirected and 8% forwarded.

## Causes

| cause | change |
|---|---|
| A read ran on four goroutines: the caller's, the attempt's, and the two of its `http.Transport` connection. | The first attempt runs on the caller's goroutine, through `readpool`. Timers start the hedges. |
| A waiting read had a dial goroutine, a stall timer, and a hedge timer that fired every 30 ms. So a backlog cost CPU time in proportion to its length. | A read waits in a channel before it picks its gateway, and its timers start at transmission. |
| The hedge policy had no `Quantile`. Each fast sample therefore reset the delay to 30 ms, although the manual promised twice the 95th percentile. | It is set. |
| Queued reads were hedged, and lost to their hedges. A loss or the caller's timeout removed the volume's locations, and avoided the holder for 1 s. The next reads were redirected or forwarded, which costs the servers twice as much. | Only a holder's redirect removes locations, and bypassing the holders limits their lifetime to 10 s. A loss or an `overloaded` avoids a holder for 30 ms at first. The caller's timeout only starts a probe. |
| In a lasting overload, a FIFO queue sends each read just before its deadline. | Such a read is not sent, and a full queue refuses at once. |

A holder that the directory suspects leaves itself out of a volume's holders, and so redirects a read that was redirected to it. That is the server's rule, and is unchanged.

## Options

- **`x/sync/semaphore` and an unbounded queue** still collapsed, with 250,000 goroutines waiting. 36% of the CPU time was in `runtime.adjustsudogs`, under the collector's
  shrinking of stacks. By its source, Go 1.26 walks a mutex's waiters for each goroutine that is blocked on it. The queue is now a channel, and is bounded.
- **A limit that adapts to latency** was not built. A baseline that is learned before a failover or a disk's slowdown keeps the limit low for as long as the queue lasts.
- **LIFO** keeps the admitted reads fast, but starves some goroutines of a job that has no deadlines.
- **The slot ends with the response's header.** If it lasted until `Close`, a program that holds many readers would deadlock.
