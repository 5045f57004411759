# With a wrong MTU within its site, a gateway failed every upload and stayed ready

Status: fixed

**Found by** a model testing the core. So did a gateway without a store that reached only one store.

**Cause.** The probes of readiness are small, and one answer satisfies them.

**Fix.** After a store has ended one of its volumes, a gateway sends large pings to four stores until two answer, counting its own if that has one of the volumes. The first fix counted a drained one too. After 10 s without that, `/readyz/uploads` fails.

**Test.** `TestFailedVolumeStartsLargePingsUntilTwoStoresAnswer`.

**Cost.** Four handshakes after a failed volume, at most once a second.
