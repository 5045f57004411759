# The Go client's reads: CPU time and overload

**Problem.** A thumbnail cost the client more CPU time than the server, and a backlog made it collapse: with 10,000 concurrent reads it served a fifth to a third of what it served
with 32. On 2 x 500 nodes, 9% of the reads were redirected and 8% forwarded.

## Causes

| cause | change |
|---|---|
| A read ran on four goroutines: the caller's, the attempt's, and the two of its `http.Transport` connection. | The first attempt runs on the caller's goroutine, through `readpool`. Timers start the hedges. |
| A waiting read had a dial goroutine, a stall timer, and a hedge timer that fired every 30 ms. So a backlog cost CPU time in proportion to its length. | A read waits in a channel before it picks its gateway, and its timers start at transmission. |
| The hedge policy had no `Quantile`. Each fast sample therefore reset the delay to 30 ms, although the manual promised twice the 95th percentile. | It is set. |
| Queued reads were hedged, and lost to their hedges. A loss or the caller's timeout removed the volume's locations, and avoided the holder for 1 s. The next reads were redirected or forwarded, which costs the servers two to four times as much. | Only a holder's redirect removes locations, and bypassing the holders limits their lifetime to 10 s. A loss or an `overloaded` avoids a holder for 30 ms at first. The caller's timeout only starts a probe. |
| In a lasting overload, a FIFO queue sends each read just before its deadline. | Such a read is not sent, and a full queue refuses at once. |

A holder that the directory suspects leaves itself out of a volume's holders, and so redirects a read that was redirected to it. That is the server's rule, and is unchanged.

## Results

Reads of 5 to 30 KB from 2 x 8 nodes of version 5. The generator has two cores, and compares every byte. Its own work, about a ninth, counts as the client's.
The changes were measured only together. On an otherwise idle machine, one run before the change timed out, and the first run of each side lost CPU time to its host.

| | before | after |
|---|---|---|
| 32 concurrent reads: reads/s | 8,952; 13,881 | 19,683; 21,191; 21,982 |
| the client's µs for each | 167; 130 | 86; 79; 75 |
| the nodes' µs | 157; 105 | 98; 92; 90 |
| 5,000 reads/s: the client's µs, against the nodes' | 261 / 213; 173 / 151 | 162 / 159; 144 / 144; 137 / 141 |
| 10,000 concurrent reads: reads/s | 2,911; 3,026 | 13,353; 18,306; 17,669 |
| redirected; forwarded | 12%; 30 to 58% | 0.7 to 1.6%; 0.5 to 1.5% |
| 160 pages/s of 50 reads, after a pause of 300 ms: a page's p99, ms | 13,372; 120 | 49; 19; 24 |
| 75,000 reads/s offered: reads/s | 66; 68 | 5,404; 10,200; 10,846 |
| 150,000 offered | 164; 5 | 1,544; 9,011; 1,552 |

In the last two rows the generator's two cores also create, refuse and record the surplus; why some runs fell further is unknown. On a busy machine with another processor,
40,000 offered gave 26,000 to 35,000 reads/s, against a capacity of 34,000 to 40,000, and 600 to 1,400 before. **There a read still cost the client more than the nodes,** 35 to 38 µs against 25 to 28.
The longest wait of `BenchmarkScreensInDarkSite` at 367 screens/s was 1,675, 674 and 694 ms, against 990, 1,041 and 1,025.

System calls, the checksum and copies are about a third of the profile. Parsing the response's header into a map takes 12%, and building the request 11%. Removing those needs a
second implementation of requests and redirects beside `net/http`, which was not built.

## Options

- **`x/sync/semaphore` and an unbounded queue** still collapsed at 50,000 reads/s. 36% of the CPU time was in `runtime.adjustsudogs`, under the collector's
  shrinking of stacks. By its source, Go 1.26 walks a mutex's waiters for each goroutine that is blocked on it. The queue is now a channel, and is bounded.
- **A limit that adapts to latency** was not built. A baseline that is learned before a failover or a disk's slowdown keeps the limit low for as long as the queue lasts.
- **LIFO** keeps the admitted reads fast, but starves some goroutines of a job that has no deadlines.
- **The slot ends with the response's header.** If it lasted until `Close`, a program that holds many readers would deadlock.
