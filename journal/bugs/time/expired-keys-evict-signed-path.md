# Expired keys pushed a live signed path out of a table

Status: fixed

- **Found by** a model checking recorded histories. A path of seven days took a second object after hours of keyed uploads.
- **Cause:** expired entries left only from the front of a list, which the long-lived one blocked.
- **Fix:** a sweep removes all expired entries, at most once a minute.
- **Tests:** `TestExpiredRegistersBehindALongLivedOneFreeTheirMemory`.
- **Cost:** none.
