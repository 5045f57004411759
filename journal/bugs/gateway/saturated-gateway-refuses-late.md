# A gateway that cannot accept connections as fast as they arrive refuses uploads later than 2 s after a cut.

Status: narrowed

- **Found by** a model testing the known issues.
- **Symptom:** with about 15% of a core and 12,000 reads/s whose clients reconnect after 500 ms.
- **Cause:** an upload waits in the kernel's accept queue behind those connections, or its SYN is dropped. The kernel cannot tell it from a read.
- **Fix:** in an overload the gateway [accepts bare descriptors](../../decisions/gateway/admission-scheduler.md) before it serves anything, and opens those of uploads first.
- **Limit:** the process cannot answer a connection before it has accepted all earlier ones, and the script offers more than its CPU share can accept and close. In one run each on a busy machine, the gateway took 2,300 connections a second before the fix and 4,500 with a prototype of it, and 44 and 16 of 50 uploads were late. A loop of raw system calls took 6,700, with 7 late, and was not kept. In two later runs with less CPU, all 50 were late, but each got its 503 within 9 s. With the scheduler, 95% of the gateway's time is in system calls that accept and close, at about 16 µs for a connection. 12,000 a second need 19% of a core, it has 14%, and about half of the uploads are late. A later profile, with 28 of 50 late, had 17% of the time in `accept4`, 36% in `close` and 27% in serving opened connections, so serving nothing would raise the rate by only a third. No such upload is acknowledged.
- **Related:** after a restart of all processes under load, goodput [stayed at 41%](../../measurements/failure-runs.md) in one of three runs. The scheduler's model, stalled for 7 s with the same retries and timeouts, recovers at once. It has no cost for connections, which points to this backlog but does not prove it.
- **Test:** `TestLongAcceptQueueDropsClosedConnectionsUnread`. `TestKnownBugsOfAnAcceptBacklog` is expected to fail.
- **Cost:** one system call for each connection. While the queue is that long, a half-closed client gets a reset.
