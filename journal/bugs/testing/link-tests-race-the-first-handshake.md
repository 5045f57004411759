# Tests of a link cut began before the gateway's prober had connected

Status: fixed

- **Found by:** a model fixing uploads, under the race detector at a load average of 200.
- **Symptom:** `TestLinkOutageEndsTheRegisterCallsOfAPatch` got `link_down` before its own cut.
- **Cause:** its first request started the link's polls right after the gateway's start, while the prober's TLS handshake competed with that request's. A handshake of over 0.9 s counts as an outage. Two other tests began in the same way.
- **Fix:** they wait until probes reach the other site, and the first creates its upload while no outage is possible. No assertion changed.
- **Cost:** 0.4 s for each test.
- **Test:** 36 runs under the race detector, in 12 processes on one busy core:

| test | failures before | after |
|---|---|---|
| `TestLinkOutageEndsTheRegisterCallsOfAPatch` | 17 | 0 |
| `TestUploadsStopWaitingAtALinkCut` | 6 | 0 |
| `TestLinkOutageRefusesChangesAndKeepsReads` | 2 | 0 |
