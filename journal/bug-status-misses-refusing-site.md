# `status` reported no problem while all gateways of one site refused uploads

Status: fixed

- **Found by** a model testing the operator's tools.
- **Symptom:** site a's nodes could not connect to site b's. With both sites' URLs, 6 of 20 runs said `accepted`.
- **Cause:** the command stopped at the first answer that covered both directories, and dropped the other gateway's outage.
- **Fix:** it waits up to 2 s for the second answer. All 20 runs then said `refused`. With one site's URLs, it still knows only that site's gateway.
- **Test:** `TestStatusIncludesTheOutageOfTheSlowerSitesGateway`.
- **Cost:** up to 2 s while a site's nodes are silent and its directory is not.
