# Polling clients blocked the health checks on an operator listener

Status: fixed

**Found by** a model testing the fixes: with 1,024 descriptors, 70 keep-alive clients that polled every 100 ms.

**Cause.** At [its limit](idle-clients-block-revocation.md), the listener closed only connections that had been idle for 250 ms.

**Fix.** At the limit, responses have `Connection: close`. On real processes, `/healthz` answered beside 70 and 300 such clients, and beside 300 idle connections.

**Test.** `TestPollingClientsDoNotBlockTheOperatorListener`.

**Cost.** At the limit, clients reconnect more often.
