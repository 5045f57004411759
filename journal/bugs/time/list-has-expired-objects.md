# A node whose clock was behind listed expired objects.

Status: fixed

- **Found by:** a model testing under steps of the clocks.
- **Symptom:** with its clock set back by 10 minutes, a node listed an object for which the other gateways answered 404.
- **Cause:** the listing consulted the site's time only for objects that had expired by the node's own clock.
- **Fix:** it does so for those that have expired by either. If the two disagree, the page gets 503, as a read does. A node that has no site's time yet still goes by its own clock.
- **Test:** `TestClockThatIsBehindListsNoExpiredObject`.
- **Cost:** that 503.
