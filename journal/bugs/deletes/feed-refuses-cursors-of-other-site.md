# One site answered 410 to every new cursor of the other's feed

Status: fixed

- **Found by:** a model reading the code of tenants. It was staged with directories in one process: once site a had trimmed its history and site b was rebuilt, site b refused each cursor from site a. No delete was skipped.
- **Cause:** a site refuses a cursor that does not know its latest loss, and the sites could disagree on that for good. A full scan made the receiver take the sender's last trim for a loss. A loss that one site detected never reached the other.
- **Fix:** from cluster version 5, each push and probe has the sender's latest loss, and the receiver adopts a later one. A trim is no loss; the positions reveal what it dropped.
- **Not chosen:** dating a new cursor by the clock, which could hide a loss when the clocks differ.
- **Cost:** a new optional field in a push. A loss in one site now gives the consumers of the other one 410 too.
- **Test:** `TestRebuiltSiteAcceptsCursorsOfATrimmedHistory`, `TestNewCursorIsValidInASiteThatAloneHadALoss`.
