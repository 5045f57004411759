# A restore did not tell its operator that a gateway's delete log was incomplete

Status: fixed

**Found by** a model reading the fixes. The restore printed only its success, although it could lack deletes.

**Cause.** The gateway wrote the problem to its own log, and sent the page without it.

**Fix.** The page carries the problem. The restore names the gateway, and asks for the deletes to be repeated. It still succeeds, because no repeat could fill the gap.

**Test.** `TestRestoreNamesAGatewayWhoseDeleteLogIsIncomplete`.

**Cost.** An optional field in one message.
