# `erasure-status` and `recover` called an expired object `live`.

Status: fixed

- **Found by:** a model checking a record of clients' requests.
- **Symptom:** it happened after a restart of the whole cluster, until the sites had a time again.
- **Cause:** an unconfirmed clock counted as "not expired".
- **Fix:** the answers are `pending` and `refused`, with that cause.
- **Test:** `TestObjectIsNotCalledLiveOnAnUnconfirmedClock`.
- **Cost:** none.
