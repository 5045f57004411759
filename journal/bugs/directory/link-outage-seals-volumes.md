# A link outage of over a minute sealed the open volumes

Status: fixed

**Found by** a model testing storage. After 80 s without the link, a gateway closed its volumes.

**Cause.** A store closed a replica one minute after its relay had left, whatever the reason.

**Fix.** That minute restarts while the node reaches no node of the other site.

**Test.** `TestReplicaWithoutARelayStaysOpenDuringALinkOutage`.

**Cost.** None.
