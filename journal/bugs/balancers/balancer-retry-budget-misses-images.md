# The balancers' retry budget misses images that wait for a gateway's CPU or memory

Status: narrowed

- **Found by:** a model testing the clients.
- **Symptom:** with the nearest site's gateways at `max_connections`, 1,500 of 1,500 image reads went to the other site.
- **Cause:** a gateway refuses after a wait of 1 s. The balancers give up on an image after 0.5 s, and repeat timeouts without a budget.
- **Fix:** the read of an image waits for a connection slot for only a quarter of `max_queue_delay`. In one run, 397 reads then went to the other site through nginx and 788 through HAProxy, both within their budgets.
- **What remains:** the waits for the CPU and for memory, and connections that are still unread. The [scheduler](../../decisions/gateway/admission-scheduler.md) holds refusals for at least 1 s, since only that slows clients which retry at once. Charging timeouts to the budget would refuse most reads when the nearest site goes dark.
- **Cost:** at `max_connections`, an image gets 503 after 0.25 s instead of 1 s, also without a balancer.
- **Test:** `TestImageReadIsRefusedBeforeOtherRequestsThatWaitForASlot`. `TestNginxLimitsTheRetriesOfImagesInAnOverload` is expected to fail.
