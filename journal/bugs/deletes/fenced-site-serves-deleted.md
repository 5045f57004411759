# A replaced site served deleted objects for 40 s after its fence

Status: fixed

- **Found by:** a model testing site substitution. The old site was cut off and attested, and objects were deleted. When the network returned, its gateways served them for 38 s after the fence, and passed `/readyz`.
- **Cause:** the fence only ended new leases. That suffices for deletes that wait for it, but not for those that an attestation has let through.
- **Fix:** a replaced directory answers heartbeats with the code `Retired`. The node then refuses all calls of peers and requests of clients, and fails `/readyz`.
- **Limit:** that takes up to a second, and a node that does not reach its leader keeps its own lease. The runbook therefore keeps an attested site away from clients for good.
- **Cost:** none.
- **Tests:** `TestReplacedDirectoryRetiresItsNodes`, `TestServerRefusesCallsOnOpenConnections`, `TestRunbookSubstituteSite`.
