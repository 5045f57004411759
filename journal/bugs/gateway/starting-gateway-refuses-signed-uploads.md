# A gateway that had just started refused signed uploads and those with a `ttl`

Status: fixed

**Found by** a model checking recorded requests, in rolling restarts behind nginx, which has no health checks.

**Cause.** Only [tus](../uploads/starting-gateway-refuses-tus.md) waited for the first heartbeat's time.

**Fix.** These uploads wait too, in the first 5 s and unless the link is down. In 27 restarts of real processes, none got `clock_unconfirmed`. Reads and signing do not wait: the balancers repeat them, and a waiting read would hold the CPU limiter.

**Test.** `TestStartingGatewayWaitsForTheSiteTimeOfAnUpload`.

**Cost.** None.
