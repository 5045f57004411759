# `status` reported no problem while all gateways of one site refused uploads

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** site a's nodes could not connect to site b's. With both sites' URLs, 6 of 20 runs said `accepted`.
- **Cause:** the command stopped at the first answer that covered both directories, and dropped the other gateway's outage.
- **Fix:** it waits up to 2 s for the second answer. All 20 runs then said `refused`. The leaders also report the nodes whose probes of the other site have failed for 10 s, so site b's URLs alone gave `refused` too.
- **Test:** `TestStatusIncludesTheOutageOfTheSlowerSitesGateway`, `TestUploadsAreRefusedIfMostNodesOfTheOtherSiteAreCutOff`, `TestNodeIsCutOffOnlyAfterAnUnbrokenRunOfFailedProbes`.
- **Cost:** up to 2 s while a site's nodes are silent and its directory is not. The JSON has `cut_from_peer` for such a site.
