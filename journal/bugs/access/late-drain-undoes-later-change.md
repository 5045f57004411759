# A delayed drain or resync limit undoes a later one

Status: fixed

- **Found by:** a model testing tenants and access, by reading, beside [the same bug for tenants](late-tenant-change-undoes-private.md).
- **Cause:** these requests set a value, and said nothing about the state that their sender saw. Dropping a change whose client has closed the connection missed one that a proxy delays.
- **Fix:** from cluster version 5, each drain, undrain and change of the limits takes the next revision of its site, even if it changes nothing. A request names the revision that its sender has read, and the directory refuses it if that node, disk or the limits have a later one and another value. The commands send the revision. For a request without one, the node reads it, and then checks that the client still waits.
- **Cost:** one more request and two calls for each change. Of two concurrent commands with different values for one setting, the second gets `409`. A client of the admin API behind a proxy has to send the revision itself.
- **Tests:** `TestDelayedDrainRequestIsRefusedAfterALaterOne`, `TestDelayedDiskDrainIsRefusedAfterAnUndrainThatChangedNothing`, `TestDelayedResyncLimitIsRefusedAfterALaterOne`, `TestClientSendsTheMaintenanceRevisionThatItHasRead`, `TestAbandonedChangeIsNotExecuted`.
