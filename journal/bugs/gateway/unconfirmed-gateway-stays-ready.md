# A gateway with a wrong clock failed every signed read, and stayed ready

Status: fixed

**Found by** a model testing the core. [An earlier fix](../time/wrong-clock-accepts-expired-urls.md) had caused it.

**Cause.** Neither readiness nor the heartbeat knew of `clock_unconfirmed`.

**Fix.** `status` has a warning, and the gateway withdraws if most of those that it asks in its site are healthy. It asks any gateways, since a tester showed that the probed stores may have none. Gateways that the directory lists as down do not count. Verifying URLs by the site's time was rejected: after a correction of all clocks, that time is the wrong one.

**Test.** `TestWrongClockWithdrawsAGatewayOnlyIfItsSiteHasHealthyOnes`, `TestHeartbeatWarnsOfAContradictedClock`.

**Cost.** A balancer sends such a gateway no requests at all.
