# A restore did not report a gateway that had joined since the backup and left the volume maps

Status: fixed

- **Found by** a model reading the code.
- **Symptom:** such a gateway was restarted with `enable_gateway = false`. The restore then said that the name logs had no gap, and awaited no replay. One that had died before a rebuild of its directory was still in the running gateways' maps, and was reported.
- **Cause:** only the backup and the current maps named gateways.
- **Fix:** each leader logs its gateways on a gateway of the other site, within about a second. A restore tries to read those that are newer than its backup, and treats the silent ones as [skipped](restore-skipped-gateway-loses-links.md).
- **What failed:** logging each name once per term missed a gateway that was removed and added again within a second.
- **Test:** `TestRestoreReportsALaterGatewayThatNoVolumeMapHas`.
- **Cost:** a method, and one line per gateway after each election or restart.
