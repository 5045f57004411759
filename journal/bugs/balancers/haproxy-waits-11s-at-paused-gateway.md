# HAProxy held image reads for 11 s at a paused gateway

Status: narrowed

- **Found by:** a model testing the balancers. No release had it.
- **Symptom:** with two of a site's three nodes paused, up to 159 of 2,400 reads took 11 s. None failed.
- **Cause:** the failovers spent [the retry budget](balancer-retry-budget-misses-images.md). A read without a holder then waited if any gateway had answered recently, but `leastconn` could send it to a paused one.
- **Fix:** a read waits only for a holder that has answered. Sending the others to the gateway that answered last was not built: once that one withdraws, `use-server` falls back to `leastconn`.
- **What remains:** the script passed six rounds, and in a seventh, on a busy machine, 1 of 2,400 reads took 11 s. Probably its connection to the holder failed, and HAProxy repeated it at a paused gateway with the long timeout. That run was not traced, but mock gateways show this mechanism.
  The wait was kept, because without it an overload moves most reads to the other site.
- **Left to try:** a backend for waiting reads that repeats none at another gateway.
- **Cost:** in an overload, slow reads without a holder again move to the other site beyond the budget.
- **Test:** `TestHAProxyLeavesAPausedGatewayBeyondTheRetryBudget`. `TestHAProxyLeavesAPausedGatewayAfterAHolderHasFailed` is expected to fail.
