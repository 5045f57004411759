# A link that carried no object counted as up

Status: narrowed

**Found by** a model testing network faults. The link dropped packets above 1,500 bytes. Every upload waited 44 s for its 503, while `/readyz/uploads` and `status` reported nothing.

**Cause.** The link's probes are small, and the header of a stream counted as an upload's progress.

**Fix.** Headers are no progress. After 15 s in which no relay answers a large frame or a dial, while the link is up, the gateway refuses uploads and reports that. It keeps probing until a relay takes data.

**Limit.** A gateway learns this from its own uploads, the first of which still wait 30 s. An idle gateway has no session with a relay to probe, and reports ready.

**Test.** `TestLinkThatCarriesOnlyPingsIsReportedUntilItsRepair`, `TestCutIsNotReportedAsStalledData`, `TestGatewayWithoutARelayRefusesUploadsWhileTheLinkIsUp`. `TestKnownBugIdleSenderMissesAWrongMTU` is expected to fail.

**Cost.** Uploads resume up to about 10 s after the repair.
