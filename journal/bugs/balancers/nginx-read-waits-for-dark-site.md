# Through nginx, a slow read waited 30 s for the other site, which was dark.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** with the other site dark for 5 s and the nearest paused for 1 s, reads took 31 s.
- **Cause:** nginx kept idle connections to the other site for a minute, and no connect timeout applies to those.
- **Fix:** it keeps them for a second. A read that fails over within that second still waits, like one that is in progress there.
- **Test:** `TestNginxReusesNoIdleConnectionToADarkSite`.
- **Cost:** an occasional failover takes one more round trip.
