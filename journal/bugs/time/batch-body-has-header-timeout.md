# The body of a batch delete or an admin request had only the headers' 10 s.

Status: fixed

- **Found by** a model testing the gateway.
- **Symptom:** 408 for a body that paused for 12 s.
- **Cause:** only uploads put their body under the minimum transfer rate.
- **Fix:** the server does so for every request with a body.
- **Test:** `TestBodyOfAnyRequestOutlastsTheHeaderTimeout`.
- **Cost:** none.
