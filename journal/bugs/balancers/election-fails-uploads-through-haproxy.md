# An election failed uploads through HAProxy

Status: fixed

**Found by** a model checking recorded requests. Uploads straight to a gateway succeeded.

**Cause.** During an election in either site, a heartbeat can report that the directory cannot open volumes. All gateways then failed `/readyz/uploads`, although their open volumes took uploads.

**Fix.** Such a report counts only 6 s after the last heartbeat without one. On real processes, 18 kills and pauses of a leader failed no upload; before, one of 12 failed 68.

**Test.** `TestElectionDoesNotWithdrawAGatewayFromUploads`.

**Cost.** A site that is full stays ready for 5 s longer. A cut link is still reported at once, by each gateway's own probes.
