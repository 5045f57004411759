# One key got two IDs after a crash, in the other site, or without a quorum

Status: fixed

- **Found by** a model reproducing the known issues. All 10 keys were forgotten after a kill of the site's nodes.
- **Cause:** keys were synced a second later, were kept in the gateway's site, and were ignored without a majority.
- **Fix:** every vote is synced, the key's hash selects the site, and a key without a majority gets 503 `idempotency_key_unavailable`. The Go client then replaces a key of its own making, if no attempt can have been stored. At first this failed keys at a gateway that had just started and knew no peer in the other site, so it waits 1.5 s for one.
- **Tests:** `TestValueSurvivesAPowerLossOfAllHolders`, `TestKeyWithoutAMajorityIsRefusedAndStoresNothing` (both replace assertions of the old behaviour), `TestRegistersWorkInBothSitesWhileAnApprovedRackIsStopped`, `TestPutReplacesItsOwnRefusedKeyOnlyIfNothingCanBeStored`, `TestStartingGatewayWaitsForAPeerToLocateARegisterOfTheOtherSite`.
- **Cost:** two syncs on each holder per key, one of them during the append. Half of the keys take about two more round trips across the link. Not measured.
