# The gateway that had acknowledged a delete sent its read to a holder that served it

Status: fixed

**Found by** a model testing the gateway: 34 of 40 direct reads.

**Cause.** The redirect and the balancer's lookup preceded the check of the gateway's own recent deletes.

**Fix.** The gateway answers such a read itself, and names itself in the lookup.

**Cost.** None.

**Test.** `TestGatewayThatDeletedAnObjectSendsItsReadToNoHolder`.
