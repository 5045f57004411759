# The Go client spent all attempts of a read in a dark site.

Status: fixed

- **Found by:** a model testing the clients.
- **Symptom:** with the other site dark, reads failed for 8 s after the nearest had paused for 0.7 s.
- **Cause:** each attempt drew its site anew while calls were returning, and among many dark gateways one always looked healthy.
- **Fix:** a call draws once, and a read or signature returns to the nearest site after two requests to the other. The client tracks both sites' health, and ends the gradual return when the other is silent.
- **Test:** `TestReadsReturnAtOnceIfTheOtherSiteIsDark`, `TestCallReturnsToTheNearestSiteFromManyDeadGateways`, `TestSigningReturnsToTheNearestSiteFromManyDeadGateways`.
- **Cost:** none.
