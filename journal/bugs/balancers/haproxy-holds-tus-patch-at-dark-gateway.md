# After a brief outage, HAProxy held an upload at a dark gateway for up to an hour

Status: fixed

- **Found by:** a model testing the balancers. No release had it.
- **Symptom:** the nearest site lost its packets for a second, and went dark 4.5 s later. A `POST` in progress got 503 after 120 s instead of 6 s, and a tus `PATCH` had no response after 150 s.
- **Cause:** to deliver [the 503 of a dead site](haproxy-drops-early-refusal.md), writes took a single hop for 10 s after one had reached no gateway. That hop could not use `shutdown-sessions`, which closes the client's own connection.
- **Fix:** the single hop is removed. Excluding only tus would have left the 120 s.
- **Cost:** until a dead site's checks fail, a large upload can again be closed without a 503.
- **Test:** `TestHAProxyEndsAnUploadAtADarkGatewayAfterABriefOutage`.
