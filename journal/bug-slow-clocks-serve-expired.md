# A site that restarts with slow clocks serves expired objects again.

Status: narrowed

- **Found by:** a model testing the storage core.
- **Symptom:** during a cut, every process of a site restarted, with the nodes' clocks 10 minutes behind. An object that had answered 404 was served again.
- **Cause:** no running member had the site's earlier time, and the other site gave none. So the directory took the nodes' median, and overwrote the later elapsed time that each member had saved.
- **Fix:** while the site's time is unconfirmed and over a minute before the saved time, a member keeps the saved time, and as the leader gives gateways no time. The other site still gets the time, so that it can confirm it.
- **Test:** `TestSiteThatRestartsWithSlowClocksServesNoExpiredObject` and `TestSiteIsBehindItsSavedTimeUntilThePeerConfirmsIt`.
- **Cost:** a site that has saved a time that was ahead, and restarts with corrected clocks, has the same files and readings. It answers 503 for expiring objects and signed URLs until the other site returns.
- **Still open:** two sites that restart with equally slow clocks confirm each other, so `TestClusterThatRestartsWithSlowClocksServesNoExpiredObject` is expected to fail. A refusal there would never end for a cluster whose clocks were ahead and have been corrected. The fix also misses a time that is at most a minute before the saved one, a leader without a saved time, and one that assumes the confirmation because no member answered its request for it.
