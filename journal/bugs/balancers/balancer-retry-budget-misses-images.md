# The balancers' retry budget misses images that wait for a gateway's CPU or memory

Status: narrowed

- **Found by:** a model testing the clients.
- **Symptom:** with the nearest site's gateways at `max_connections`, 1,500 of 1,500 image reads went to the other site.
- **Cause:** a gateway refuses after a wait of 1 to 10 s. The balancers gave up on an image after 0.5 s, and repeated timeouts without a budget. Three timeouts also take a gateway out of nginx's pool.
- **Fix:** timeouts count against the budget. Beyond it, a read waits up to 11 s for a gateway that is still answering, so a silent site's reads still move at once. HAProxy waits for the read's holder if that has answered in the last 0.2 s, and nginx sends a health check.
  The read of an image also waits for a connection slot for only a quarter of `max_queue_delay`.
- **What remains:** nginx takes a gateway whose health check lasts over 0.3 s for silent. It has no shared variable in which to note other responses. With 1 s for the check, 5,406 of 12,000 reads still moved in a heavy overload, and the failover from a paused site would miss its target.
  HAProxy repeats a slow read without a budget if it knows no holder: after a failed lookup, for an S3 key or a viral object, or with `Haystore-Routing`. Such reads once waited too, [also for a paused gateway](haproxy-waits-11s-at-paused-gateway.md).
- **Measured,** once each, with the nearest site's three nodes on one shared core of a busy machine:

  | reads that the other site served | before | after |
  |---|---|---|
  | HAProxy, of 14,400, while reads without a holder also waited | 11,915 | 4,278 |
  | nginx, of 12,000 | 11,350 | 2,586 |
  | nginx under more load, of 12,000 | 11,879 | 10,262 |

  At 1,000 reads a second, a pause of one gateway or of the whole site failed no read, and delayed none beyond 1 s.
- **Wrong guess:** that it suffices if any gateway answers. With one paused gateway, 128 of 8,000 reads through HAProxy then took over 1 s.
- **Cost:** reads beyond the budget wait or get 503, even if the other site has capacity. If their gateway goes dark meanwhile, they move after 11 s. Beyond the budget, nginx leaves a dark site after 0.8 to 0.9 s instead of 0.5 s. At `max_connections`, an image gets 503 after 0.25 s instead of 1 s, also without a balancer.
- **Test:** `TestBalancersLimitTheRetriesOfImagesInAnOverload`, `TestImageReadIsRefusedBeforeOtherRequestsThatWaitForASlot`. `TestNginxLimitsTheRetriesOfImagesWhileHealthChecksAreSlow` and `TestHAProxyLimitsTheRetriesOfImagesWithoutAHolder` are expected to fail.
