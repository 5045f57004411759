# A delayed drain or resync limit undoes a later one

Status: narrowed

- **Found by:** a model testing tenants and access, by reading, beside [the same bug for tenants](late-tenant-change-undoes-private.md).
- **Cause:** these requests set a value, and say nothing about the state that their sender saw.
- **Fix:** a node drops a change whose client has closed the connection, as after a timeout. One that is delayed while its connection stays open, behind a proxy or after a lost FIN, is still executed. Closing that needs a revision in each node's record and in the limits, which was not built.
- **Test:** `TestAbandonedChangeIsNotExecuted`. `TestDelayedDrainRequestIsRefusedAfterALaterOne` is expected to fail.
