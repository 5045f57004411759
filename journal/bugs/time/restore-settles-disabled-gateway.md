# A skipped gateway that returned disabled counted as having replayed its logs.

Status: fixed

- **Found by:** a model reading the code.
- **Symptom:** a takedown said `deleted` without the link to the recovered object's original.
- **Cause:** the directory settled each node without a gateway, because a skipped store may never have had one.
- **Fix:** such a node reports the end of the last day in its logs. It is settled only if that precedes the interval to replay.
- **Test:** `TestRestoreAwaitsASkippedGatewayThatReturnsDisabled`, `TestLogEndFollowsTheLastEntry`.
- **Cost:** that wait, and a heartbeat field. An older build lacks the field, and is settled at once.
