# A site stayed ready for uploads while all nodes of the other had lost each other

Status: fixed

- **Found by** a model testing the directory.
- **Symptom:** uploads got 503 after 30 s. `/readyz/uploads` answered 200, and `status` was silent unless a node of the affected site answered it.
- **Cause:** both directories reached every node and the link was up. Only each gateway knew of its own isolation.
- **Fix:** heartbeats carry it, and a node without a gateway pings its site for that. If every responding store reports it, the directory has an upload problem, which it already passes to the other site. `status` says `refused`.
- **Tests:** `TestBothSitesReportThatAllStoresOfOneAreIsolated`, `TestUploadsAreRefusedIfTheOtherSitesStoresAreIsolated`, `TestNodeWithoutAGatewayReportsItsIsolation`.
- **Cost:** a field in the heartbeat, and a ping every 2 s from a node without a gateway. One store of an earlier build hides the state. An upload that ignores the check still waits 30 s for its 503.
