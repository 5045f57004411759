# A gateway that cannot accept connections as fast as they arrive refuses uploads later than 2 s after a cut.

Status: narrowed

- **Found by** a model testing the known issues.
- **Symptom:** with about 15% of a core and 12,000 reads/s whose clients reconnect after 500 ms.
- **Cause:** an upload waits in the kernel's accept queue behind those connections, or its SYN is dropped. The kernel cannot tell it from a read.
- **Fix:** while 512 connections are queued, the gateway closes each one that its client has closed, without reading it.
- **Limit:** the process cannot answer a connection before it has accepted all earlier ones, and the script offers more than its CPU share can accept and close. In one run each on a busy machine, the gateway took 2,300 connections a second before the fix and 4,500 with a prototype of it, and 44 and 16 of 50 uploads were late. A loop of raw system calls took 6,700, with 7 late, and was not kept. In two later runs with less CPU, all 50 were late, but each got its 503 within 9 s. No such upload is acknowledged.
- **Test:** `TestLongAcceptQueueDropsClosedConnectionsUnread`. `TestKnownBugsOfAnAcceptBacklog` is expected to fail.
- **Cost:** one system call for each connection. While the queue is that long, a half-closed client gets a reset.
