# Behind the nginx balancer, the cache kept a response fresh beyond its object's expiry

Status: fixed

- **Found by** a model checking a record of requests.
- **Symptom:** a hit 2 s before the expiry stayed fresh until 8 s after it.
- **Cause:** nginx hides `X-Accel-Expires`, on which the cache relies.
- **Fix:** the balancer passes that field on.
- **Test:** `TestBalancersPassTheExpiryToACache`.
- **Cost:** none.
