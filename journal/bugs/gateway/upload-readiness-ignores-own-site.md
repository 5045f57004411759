# A gateway that reached no store of its site stayed ready for uploads

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** `/readyz/uploads` answered 200 and `status` said `accepted`, while every upload got 503 after 30 s.
- **Cause:** only `/readyz` used the probes of the site's stores.
- **Fix:** once those have reached no other store for 10 s, `/readyz/uploads` and that gateway's `status` say so.
- **Test:** `TestGatewayThatReachesNoStoreOfItsSiteIsNotReadyForUploads`, `TestOnlyLastingIsolationWithdrawsAGatewayFromUploads`, and `TestIsolationIsDetectedIfTheOwnStoreHoldsEveryVolume` for a case that the first fix missed.
  `TestIsolationIsDetectedIfTheOwnStoreIsTheFirstHolderOfEveryVolume` has another, found by reading. It did not show on real sites of two nodes, which withdrew with and without its fix.
- **Cost:** a gateway also withdraws from uploads if every probed store takes over 0.5 s for that long.
