# A gateway that had just started answered tus with `clock_unconfirmed`

Status: fixed

- **Found by** a model testing the register fixes, during restarts.
- **Cause:** a gateway can serve before a heartbeat has brought the site's time.
- **Fix:** in the first 5 s, a tus request waits for that time.
- **Test:** `TestStartingGatewayWaitsForTheSiteTimeOfATusRequest`.
- **Cost:** none.
