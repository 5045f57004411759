# The balancers could not repeat a signing request with a body in the other site.

Status: fixed

- **Found by:** a model checking its record of clients' requests.
- **Symptom:** with the nearest site dead, a signing request whose body `{}` followed its headers got 408 after 20 s through nginx, and 503 through HAProxy.
- **Cause:** neither buffered the body. nginx repeated the headers without it, and HAProxy repeats only a request that has arrived completely.
- **Fix:** both buffer the body of a signing request, in memory.
- **Test:** `TestBalancersRepeatASigningRequestWithItsBody`.
- **Cost:** nginx answers 413 if that body, which a gateway ignores, exceeds 64 KiB.
