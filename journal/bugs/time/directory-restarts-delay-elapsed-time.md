# Each restart of a site's directory during a cut lost up to 2 s of elapsed time

Status: fixed

- **Found by** a model testing the name table.
- **Symptom:** after four to eight restarts of the five members, signed URLs and expiring objects got 503, although no clock had changed.
- **Cause:** the new leader took its count from a heartbeat that had waited for the election. The nodes took that count back, and the leader ignored later counts that were within 5 s of it.
- **Fix:** a node keeps its own count if that is within its heartbeat's round trip of the answer, as members did already. For its first 10 s a leader takes any later count.
- **Rejected:** preferring the later of the two counts only when the certainty rises, since the saved count is older than the stale one. Always taking a later count would let the fastest monotonic clock set the rate.
- **Test:** `TestHeartbeatsThatWaitForAnElectionLoseNoTime`.
- **Cost:** none.
