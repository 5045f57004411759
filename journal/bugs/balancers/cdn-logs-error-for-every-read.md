# The nginx cache logged an error, with the ID and signature, for every read.

Status: fixed

- **Found by:** a model testing the fixes of the clients.
- **Symptom:** 1,000 successful reads wrote 1,000 lines.
- **Cause:** a miss among the purged IDs is an upstream error, and a subrequest logs with its parent's settings.
- **Fix:** the lookup has a parent location of its own, at level `crit`. Failed requests to the gateway are still logged.
- **Test:** `TestCDNServesLiveObjects`.
- **Cost:** one internal redirect for each read.
