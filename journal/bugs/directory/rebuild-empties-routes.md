# A rebuilt directory replaced the gateways' routes by empty ones.

Status: fixed

- **Found by** a model testing the directory.
- **Symptom:** 27 to 61 of about 10,000 reads failed in the second after the import, because all reads went over the link.
- **Cause:** An imported volume has no shards until the inventories arrive, and the feed served its route at once.
- **Fix:** A gateway that has routes of an earlier incarnation gets no feed for 5 s after the import, and then until every registered disk is inventoried, for a minute at most. Keeping only non-empty routes in the gateway would not have covered half-reported stripes.
- **Test:** `TestRebuiltDirectoryWithholdsRoutesUntilTheStoresHaveReported`.
- **Cost:** Gateways learn of new nodes that much later, and look up the routes of new volumes.
