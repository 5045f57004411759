# HAProxy held image reads for 11 s at a paused gateway

Status: fixed

- **Found by:** a model testing the balancers. No release had it.
- **Symptom:** with two of a site's three nodes paused, up to 159 of 2,400 reads took 11 s. None failed.
- **Cause:** the failovers spent [the retry budget](balancer-retry-budget-misses-images.md). A read without a holder then waited if any gateway had answered recently, but `leastconn` could send it to a paused one.
- **Fix:** a read waits only for a holder that has answered. Sending the others to the gateway that answered last was not built: once that one withdraws, `use-server` falls back to `leastconn`.
- **Second cause:** after that fix, 1 of 2,400 reads still took 11 s in one of seven rounds. That run was not traced. Mock gateways show three ways in which a waiting read reached another gateway with the long timeout: its holder disconnected, answered 425 for a viral object, or had withdrawn.
- **Second fix:** only the holder has the long timeout, in the backend `nearest_site_holder`. Its other server leads back to the frontend, where the read has no holder. In three rounds of the script, the slowest read took 0.6 s.
- **Rejected:** a backend without retries, which would send every read of a viral object to the other site once the budget is spent.
- **Cost:** in an overload, slow reads without a holder again move to the other site beyond the budget, and so do those of viral objects. The nearest site's gateways are listed once more.
- **Tests:** `TestHAProxyLeavesAPausedGatewayBeyondTheRetryBudget`, `TestHAProxyLeavesAPausedGatewayAfterAHolderHasFailed`.
