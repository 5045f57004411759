# One dead gateway stopped all purges of the CDN

Status: fixed

**Found by** a model testing the clients. It killed the first gateway in `HAYSTORE_URL`, and the cache served a deleted object after 70 s while the script kept running.

**Cause.** `examples/purge_cdn.py` used only the first URL, and retried it without end. Second purges waited behind that loop.

**Fix.** A separate thread reads the feed, and moves to the next URL after each failure. The script exits with 1 if it has not reached the end of the feed for 60 s.

**Test.** `TestPurgeScriptReadsTheFeedAtAnotherGateway`, `TestPurgeScriptRepeatsPurgesWhileTheFeedIsUnavailable`, `TestPurgeScriptExitsWhenAPurgeIsLate`.

**Cost.** The script needs a supervisor that restarts it and reports its exits.
