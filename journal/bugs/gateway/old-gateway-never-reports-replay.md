# After a restore, the commands asked to start a skipped gateway that was running an earlier build of version 3.

Status: fixed

- **Found by:** a model reviewing the fixes of the operator's tools.
- **Symptom:** `recover` was refused and `takedown` was `pending`, with "start it".
- **Cause:** that build reports no replay.
- **Fix:** the message and the changelog ask for the upgrade. The wait stays, because nothing proves that such a gateway has replayed its logs.
- **Test:** `TestRestoreAwaitsASkippedGatewayThatReturnsDisabled` checks the message.
- **Cost:** none.
