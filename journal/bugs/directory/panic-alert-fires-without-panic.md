# `HaystorePanic` fires without a panic

Status: fixed

- **Found by:** a model testing fleet management. The alert fired for a new process, and an hour after a missed scrape.
- **Cause:** the rule took any series without a sample an hour earlier for a first panic, but processes export the counter with 0.
- **Fix:** the counter must be above 0, and is compared with its last sample before that hour. `HaystoreUnreferencedObjects` had the second mistake too.
- **Test:** `deploy/alerts_test.yaml`.
