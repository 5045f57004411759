# At `max_connections`, health checks and new requests got no answer.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** with 1,024 idle keep-alive connections, `/healthz` had no response in 20 s.
- **Cause:** the listener stopped accepting, and nothing closed an idle connection.
- **Fix:** further connections enter a reserve of an eighth of the limit, where health checks are answered. Other requests take the slot of the longest idle connection, or of one whose response ends, and get 503 after `max_queue_delay`. Silent connections in a full reserve are closed.
- **Test:** `TestIdleConnectionYieldsItsSlot`, `TestHealthCheckIsAnsweredWhileAllConnectionsAreBusy`.
- **Cost:** requests beyond a limit of busy connections get 503 in place of an unbounded wait. With more keep-alive clients than connections, a client that does not check for closure sends requests on evicted connections: 19 to 26% of them in one run with 100 clients and a limit of 64. A full reserve still delays a health check by about `max_queue_delay`.
