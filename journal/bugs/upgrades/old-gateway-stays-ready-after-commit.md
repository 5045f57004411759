# A gateway of an older build stayed ready after the commit, and denied S3 keys

Status: fixed

- **Found by:** a model testing upgrades. A node was paused during the upgrade. After its return it passed `/readyz`, and answered 404 for every S3 key.
- **Cause:** only its heartbeats were refused. It still got leases, and stores answered its probes.
- **Fix:** each client states its newest cluster version as a further ALPN name, and a build without one counts as version 4. Members and nodes refuse a node's calls once they know of a higher committed version, so it loses its leases and withdraws.
- **Cost:** about 30 bytes in each handshake. The released builds cannot change, so one that still holds a lease is ready for up to 40 s, and a client that bypasses the balancer still gets its answers.
- **Test:** `TestNodeOfAnOlderBuildIsRefusedAfterTheCommit`.
