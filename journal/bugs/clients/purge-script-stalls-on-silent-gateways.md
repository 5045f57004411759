# Eleven silent gateways in a row kept the purge script from the feed

Status: fixed

- **Found by:** a model reading the script.
- **Cause:** it spent 5.5 s on each gateway, exited after 60 s, and began at the first again after its restart.
- **Fix:** after a failure it asks up to 32 gateways at once, and stays with the first that answers. About 300 silent ones in a row still exceed the 60 s, and the script then exits with 1.
- **Cost:** up to 32 requests every 0.5 s while no gateway serves the feed.
- **Test:** `TestPurgeScriptReachesTheFeedBehindManySilentGateways`.
