# A gateway that cannot accept connections as fast as they arrive refuses uploads later than 2 s after a cut.

Status: open

- **Found by** a model testing the known issues.
- **Symptom:** with about 15% of a core and 12,000 reads/s whose clients reconnect after 500 ms.
- **Cause:** an upload waits in the kernel's accept queue behind those connections, or its SYN is dropped. The kernel cannot tell it from a read.
- **Fix:** none within one listener, since the process cannot answer a connection before it has accepted all earlier ones. No such upload is acknowledged.
- **Test:** `TestKnownBugsOfAnAcceptBacklog`, expected to fail.
- **Cost:** none.
