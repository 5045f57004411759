# A link that carried no object counted as up

Status: fixed

**Found by** a model testing network faults. The link dropped packets above 1,500 bytes. Every upload waited 44 s for its 503, while `/readyz/uploads` and `status` reported nothing.

**Cause.** The link's probes are small, and the header of a stream counted as an upload's progress.

**Fix.** Headers are no progress. After 15 s in which no relay answers a large frame or a dial, while the link is up, the gateway refuses uploads and reports that. It keeps probing until a relay takes data.

Uploads in flight fail at that moment too: after 16 s in the script. An idle gateway that is asked for its readiness sends a large ping, and starts the same probes if no peer answers it. Ten idle gateways all reported the fault within 40 s, and none logged "link is down".

**Test.** `TestLinkThatCarriesOnlyPingsIsReportedUntilItsRepair`, `TestCutIsNotReportedAsStalledData`, `TestGatewayWithoutARelayRefusesUploadsWhileTheLinkIsUp`, `TestSenderWithoutMessagesDetectsAWrongMTU`, `TestIdleCheckIgnoresFaultyPeersAndACut`, `TestUndeliveredAppendFailsOnceDataIsStalled`.

**Cost.** Uploads resume up to about 10 s after the repair. An idle gateway behind a balancer makes one handshake across the link about every 15 s. The ping has a padding field, which every build skips.
