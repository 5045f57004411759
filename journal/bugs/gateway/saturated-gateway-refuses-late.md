# A gateway that cannot accept connections as fast as they arrive refuses uploads later than 2 s after a cut.

Status: narrowed

- **Found by** a model testing the known issues.
- **Symptom:** with about 15% of a core and 12,000 reads/s whose clients reconnect after 500 ms.
- **Cause:** an upload waits in the kernel's accept queue behind those connections, or its SYN is dropped. The kernel cannot tell it from a read.
- **Fix:** in an overload the gateway [accepts bare descriptors](../../decisions/gateway/admission-scheduler.md) before it serves anything, and opens those of uploads first.
- **Limit:** the process cannot answer a connection before it has accepted all earlier ones, and the script offers more than its CPU share can accept and close. In one run each on a busy machine, the gateway took 2,300 connections a second before the fix and 4,500 with a prototype of it, and 44 and 16 of 50 uploads were late. A loop of raw system calls took 6,700, with 7 late, and was not kept. In two later runs with less CPU, all 50 were late, but each got its 503 within 9 s. With the scheduler, 95% of the gateway's time is in system calls that accept and close, at about 16 µs for a connection. 12,000 a second need 19% of a core, it has 14%, and about half of the uploads are late. A later profile, with 28 of 50 late, had 17% of the time in `accept4`, 36% in `close` and 27% in serving opened connections, so serving nothing would raise the rate by only a third. No such upload is acknowledged.
- **Since [early refusal](../../decisions/gateway/early-refusal.md#results):** 10 to 12 of 50 are late, against 15 to 30 in the same runs.
- **Related:** after a restart of all processes under load, goodput [stayed at 41%](../../measurements/failure-runs.md) in one of three runs. The scheduler's model, stalled for 7 s with the same retries and timeouts, recovers at once. It has no cost for connections, which points to this backlog but does not prove it.
- **Test:** `TestLongAcceptQueueDropsClosedConnectionsUnread`. `TestKnownBugsOfAnAcceptBacklog` is expected to fail.
- **Cost:** one system call for each connection. While the queue is that long, a half-closed client gets a reset.

## Two prototypes that leave the excess to the kernel

Neither was kept. They ran the script on a busy machine, some runs with a longer overload, less CPU or a wider range of ports. 25 health checks had a timeout of 2 s.

| build | runs | late uploads of 50 | uploads without a status | failed health checks | the client's sockets | its connects/s |
|---|---|---|---|---|---|---|
| unchanged | 7 | 15 to 39 | at most 1 | 6 to 12 | 6,000 to 7,000 | 11,700 to 11,900 |
| from 1,024 queued connections on, a socket filter drops bare ACKs and segments that begin with `GET /v1/` | 7 | 0, and once 2 | 0 | 0 | 19,000 to 36,000 | 5,800 to 7,400 |
| from 3,072 on, the listener is shut down for 100 ms, which resets its queue | 3 | 0 | 26 to 35 | 13 to 18 | 3,000 to 6,000 | 11,300 |

- **The filter** mostly passes the script, but not at the script's load. A client that gives up keeps its port and retransmits, and the client's rate of connects fell by half, probably in the search for a free port.
  A load balancer would bear that for all gateways. The filter cannot see the method under HTTPS either.
- **The shutdown** refuses in time, but resets uploads that have sent their body, and fails most health checks. During a cut, the balancers would then withdraw the gateways that have to serve the reads.
