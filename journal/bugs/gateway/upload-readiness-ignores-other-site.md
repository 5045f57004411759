# `/readyz/uploads` stayed 200 while the other site could not place a volume

Status: fixed

**Found by** a model testing the gateway. With one of site b's two nodes dead, every upload in site a failed.

**Cause.** Heartbeats reported only the own site's stores and the link.

**Fix.** A leader's answer to each push names a placement problem that has lasted for 3 s, and the other leader passes it to its gateways.

**Test.** `TestHeartbeatReportsThatTheOtherSiteCannotPlaceAVolume`.

**Cost.** One optional field in a message.
