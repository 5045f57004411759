# `recover` stored an object twice after a lost response, and printed one ID.

Status: fixed

- **Found by:** a model testing the operator's tools.
- **Symptom:** the second copy stayed live after the erasure of all known IDs.
- **Cause:** the client repeated the request in the other site after any transient error.
- **Fix:** it does so only if no node was reached, or a node has refused. Otherwise it reports an unknown outcome, and exits with 1.
- **Test:** `TestRecoveryIsNotRepeatedAfterALostResponse`.
- **Cost:** the operator has to look for the copy in `admin list`.
