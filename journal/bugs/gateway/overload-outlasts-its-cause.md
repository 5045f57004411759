# Overload can outlast its cause, and starved nodes raise a false "link is down".

Status: fixed

- **Found by** a model measuring overload.
- **Symptom:** [overload.md](../../decisions/gateway/overload.md) has the runs, with clients that retry at once.
- **Cause:** the clients' pending retries are load too. In one run of `retries` on four shared cores, the generator reached its 16,000 requests in flight, and its connections took about 15 s after the burst to close. No request failed from 10 s on. A single starved gateway answered at once when its clients were killed, in nine runs. Connections of clients that have left still have to be accepted, and a site whose probed processes all stall looks like a cut.
- **Fix:** the [admission scheduler](../../decisions/gateway/admission-scheduler.md) paces refusals, and probes no longer wait behind clients.
- **Limit:** two executions cannot be told apart. In one, the link is cut. In the other, the probed nodes stop for 3 s and then answer. For the first 2 s the gateway receives nothing in either, and P4 requires a refusal in the first. So it refuses in both, which is now part of the failure model. Counting TCP's acknowledgement of a probe as its reply failed: a `link_proxy` acknowledges during a cut too, and 31 of 50 refusals then took over 2 s. One of those nine runs also logged "link is down" with only the gateway starved, for a reason that was not established.
- **Test:** `TestStalledSiteCountsAsCutOffUntilItAnswers`. The backlog of the accept queue has [its own entry](saturated-gateway-refuses-late.md).
- **Cost:** none.
