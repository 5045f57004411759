# A quota does not hold while one directory is down

Status: fixed

- **Found by:** a model testing tenants and access. While one directory had no majority, its gateways stored 9 MB under a quota of 1 MiB, and the other site called the usage of 1 byte accurate.
- **Cause:** a gateway ignored its own unreported uploads, and a directory republished the other site's last sum without its age. A member without a majority also served that sum as current.
- **Fix:** while its reports fail, a gateway subtracts what it has not reported. Doing so always would also have refused the prompt repeat of an upload that fills the quota. The other site's sum needs a majority, and is an estimate after 30 s. A starting gateway waits for its first sync before it applies the default tenant's quota.
- **Cost:** none. During such an outage each gateway with an open volume can still use what was free.
- **Test:** `TestQuotaCountsUnreportedUploads`, `TestQuotaIsUnknownBeforeTheFirstSync`, `TestUsageIsAnEstimateWhileTheOtherDirectoryIsDown`.
