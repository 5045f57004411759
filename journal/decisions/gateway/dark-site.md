# A dark site, seen from the app

A killed site refuses connections, and every front end handles that. A dark one drops packets. On separate machines this showed two
faults that the process tests could not.

**Go client.** A body that stalled halfway waited for the stall timeout of 10 s, although other calls had already found the site down.
That event now cancels the site's downloads, which resume in the other site.

**HAProxy.** Reads on reused connections waited for `timeout server`, then 15 s. Each idle connection took one, so 6 to 24 screens failed per outage.

| attempt | result |
|---|---|
| `tcp-ut 300ms` in `default-server` | no effect; `strace` shows that 2.6 never sets the option |
| keepalive probes after 1 s | no effect while a request is unacknowledged |
| `tcp-ut` on each server | worked in a network namespace, but on the virtual machines the sockets kept retransmitting; cause not found |
| a new connection for each read, and `timeout server 3s` | kept: only responses in transit fail |

nginx already opened a connection for each read. Its read timeout fell from 15 s to 3 s.

In one run the six machines went dark over 0.5 s instead of at once. The Go client's longest wait was then 1.27 s, because late successes restart its timer.

## A timeout for images only

A balancer has one timeout for the first byte and for the gaps in a body, and a large object may pause between its parts. An image never does, and four characters of the ID show
that the size is below 1 MiB. Three alternating outages of `BenchmarkScreensInDarkSite`, and one for the last row:

| | HAProxy: failed screens; longest wait | nginx |
|---|---|---|
| 3 s for every read | 1, 0, 1; 3.1, 1.0, 3.2 s | 1, 1, 1; 3.1, 3.0, 3.0 s |
| 500 ms for images, and 100 ms to connect | 1, 0, 1; 0.96, 0.84, 0.60 s | 0, 1, 0; 0.43, 0.51, 0.50 s |
| and `wait-for-body` with buffers of 256 KiB | 0; 0.88 s | has no equivalent |

A fake gateway that goes silent halfway through an image fails that read in both balancers, unless HAProxy's buffer holds what has arrived. Keepalive was not an option for reads, since its intervals are whole seconds.
Nor was `on-marked-down shutdown-sessions`, which would end the downloads of a gateway that withdraws for a restart.

**Writes.** With keepalive alone, an upload in progress still hung for over a minute behind HAProxy. `tcp-ut` on each server ends it after 10 s in a network namespace. The table above records that it once
had no effect on virtual machines, and it was not tried there again.

**The Go client near saturation.** At 70% of the saturation rate, screens waited 6.9 to 8.5 s; before [refusals on arrival](overload.md), 3.3 to 7.5 s. The failover's backlog opens a connection for each read.
A limit of 128 pending reads per gateway gave 3.1 s in one run. It was dropped, because it still missed the target and would cap a client that has one balancer's URL.

## Pacing the client's connections

On quiet virtual machines the same benchmark collapsed outright. Each cell is one outage, and the variants ran side by side.

| variant | failed screens | longest wait, s |
|---|---|---|
| as it was | 533, 346, 2, 1, 594 | 10, the timeout |
| at 50% load | 0 | 8.3 |
| the gateway's CPU limit stays near its use | 46 | 10 |
| the gateway waits 8 s before it refuses | 0, 0 | 4.3, 7.6 |
| both of those | 0 | 3.2 |
| at most 256 connections per gateway | 0, 0 | 5.4, 3.8 |
| at most 64 | 0, 0 | 1.1, 1.9 |
| a growing limit that starts at 64 | 0 in 4 | 2.9 to 8.6 |
| at 32 | 0 in 8 | 0.9 to 8.7; median 3.0 |
| **at 16** | 0 in 14 | 0.75 to 6.5; median 1.5 |

So the thousands of new connections start the overload, and refusals with retries then sustain it. A fixed limit would cap a client that has one balancer's URL, and block one that keeps
many readers open. The limit therefore grows while reads wait, and only small reads count. `haystore get` of 10,000 objects of 4 KiB takes 1.0 s with and without it.

The start at 16 was chosen after seeing the first two of its runs. One more run ended with an error that was not recorded, and two pairs hung at a cluster's start, because the benchmark left its packet filters in place.
