# With an isolated node first in `--url`, `status` reported a total outage and admin commands failed.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** one node's internal traffic was dropped, and its HTTP port worked. `status` said that no directory member answered, although the other URLs worked.
- **Cause:** the client chose the first node that answered `/healthz`.
- **Fix:** it prefers a node that also reaches a directory member with a leader, and uses another only if none does. The choice precedes the request,
  so no change is sent twice, and no command first waits for its timeout. An older node lacks the endpoint, and counts as connected.
- **Test:** `TestClientPrefersANodeThatReachesItsDirectory`.
- **Cost:** a new endpoint. With several URLs, each request takes one more round trip, and up to 2 s longer while their directory has no leader.
