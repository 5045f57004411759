# Overload can outlast its cause, and starved nodes raise a false "link is down".

Status: open

- **Found by** a model measuring overload.
- **Symptom:** [overload.md](overload.md) has the runs, with clients that retry at once.
- **Cause:** not established for those runs. Two mechanisms show in tests: connections of clients that have left still have to be accepted, and a site whose probed processes all stall looks like a cut.
- **Fix:** none. The second cannot be told from a cut within the 2 s in which uploads must be refused. The runs were not repeated.
- **Test:** `TestKnownBugsOfAnAcceptBacklog` and `TestKnownBugStalledPeersCountAsALinkCut`, expected to fail.
- **Cost:** none.
