# For some seconds after an upgrade committed version 3, a new key worked in only one site

Status: closed. What remained needs a running cluster or process of version 1 or 2, which [version 4 does not support](../../decisions/system/old-versions.md). Its expected-to-fail test is deleted.

- **Found by** a model checking a record of requests. With one node down, keys from the 5 s after the commit of version 3 got one ID in each site, as all keys do under version 2.
- **Cause:** keys move to one site with the first layout, which follows the commit, and waits up to 5 s for the nodes' reports. A gateway looked for an earlier key only in its own site.
- **Fix:** a node logs when it learns that version 2 has ended. For the next 150 minutes, its gateway reads the key's register in the other site before it records the key in its own. That also finds the keys from before the commit. In the rerun, none of 139 keys from after the commit got two IDs, against 70 of 191.
- **What remains:** a repeat that overlaps the first request before the layouts, or whose gateway has not heard of the commit, or joined after it. A gateway normally hears within a second, but takes uploads without its directory. Until it hears, its state is the same as before the commit. Then the other site's holders may be restarting with the previous build, and the upgrade must fail no request, so the gateway cannot depend on them.
- **Tests:** `TestKeyOfEpoch0IsFoundInTheOtherSiteAfterTheCommit`, `TestEndOfVersion2OutlastsARestart`, and as an expected failure `TestGatewayThatHasNotHeardOfTheCommitFindsAKeyOfTheOtherSite`.
- **Cost:** in those 150 minutes, every key needs its holders in both sites, as half of them did. The other half takes two more round trips across the link, beside the upload. The log has a new kind of record, which earlier builds ignore.
