# Overload can outlast its cause, and starved nodes raise a false "link is down".

Status: narrowed

- **Found by** a model measuring overload.
- **Symptom:** [overload.md](overload.md) has the runs, with clients that retry at once.
- **Cause:** the clients' pending retries are load too. In one run of `retries` on four shared cores, the generator reached its 16,000 requests in flight, and its connections took about 15 s after the burst to close. No request failed from 10 s on. A single starved gateway answered at once when its clients were killed, in nine runs. Connections of clients that have left still have to be accepted, and a site whose probed processes all stall looks like a cut.
- **Fix:** closed connections [are dropped unread](bug-saturated-gateway-refuses-late.md).
- **Limit:** counting TCP's acknowledgement of a probe as its reply failed: a `link_proxy` acknowledges during a cut too, and 31 of 50 refusals then took over 2 s. One of those nine runs also logged "link is down" with only the gateway starved, for a reason that was not established.
- **Test:** `TestKnownBugsOfAnAcceptBacklog` and `TestKnownBugStalledPeersCountAsALinkCut`, expected to fail.
- **Cost:** none.
